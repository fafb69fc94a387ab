# ci-10: Linux logged a failed read-ahead as a flush

**Found by** the full CI, in which `nvme_linux::and_so_does_one_that_reads_through_its_page_cache` failed after 56 s. Only the end of that log was kept, and it did not have the test's output.
So the cause below is that of a failure which we could bring about, at the step that this time suggests. Nothing proves that it was the same.

**How it showed.** The test passed 28 runs of 28. It kills the gateway only three times, so we ran its guest and workload through a hundred kills in each of twenty runs. Two failed at the check of the kernel's log, one with the opcode of a write and one thus:

```text
nvme0c0n1: I/O Cmd(0x0) @ LBA 29922, 256 blocks, I/O Error (sct 0x3 / sc 0x70)
recoverable transport error, dev nvme0c0n1, sector 29922 op 0x0:(READ) flags 0x4080700 phys_seg 24 prio class 2
```

No program had an error or a wrong byte. In the first thousand kills Linux gave up about 320 read-aheads, as it may, and six of them had the status 0x70.

**Cause.** The test was wrong. It excuses the lines about a failed read-ahead, and knew the driver's line by the opcode of a read, 0x2.
But the driver fails a request that arrives while the controller is not ready *before* it builds the command, and then logs whatever that slot held last. The block layer's line, which is the second above, shows that this was a read-ahead of those very sectors.

**Fix.** The driver's line about a missing path is excused whatever its opcode, and the block layer's line decides. That line was not looked at before, since it does not say "I/O error".
So an ordinary read that fails for lack of a path, which used to be excused, now fails the test, and a write still does. The faults, workload and limits are unchanged.
[An independent reading](../checks/changed-tests-5.md) found one gap: Linux limits the rate of each kind of line, so in a burst only the excused line about a write might be kept. The writers still check their own errors and files.
A failed test's output is now repeated at the end of the log.

With the new check the test passed three runs of three, and nine of ten runs of a hundred kills. In the other [Linux crashed](ci-10b-linux-crashed-as-it-reconnected.md).

**Wrong guesses.**

- We suspected the holder's new part in handshakes (vms-6), as the only recent change to NVMe. No run pointed to it.
- We suspected SIGPIPE again ([ci-5](ci-5-linux-raises-sigpipe.md)). Linux logged `failed to send request -32` ten times, probably on sockets that its own recovery had shut, but no program got the signal.
- Linux can merge an ordinary read into a read-ahead, and its NVMe driver fails the whole request. We expected that to give ext4 an error for a block of inodes. Six read-aheads of the inode table failed, and none did.

**Test.** `a_request_that_found_no_path_is_excused_only_if_it_was_a_read_ahead` gives the check those lines, and the same for a plain read and a write. The old check refuses the read-ahead and passes the plain read.
