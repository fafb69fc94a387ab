# pages-2: a migration that stalls holds up its guest's reads

**How it shows.** Since [keeper-1](keeper-1-a-keeper-can-be-killed.md), each read of a migrating vhost guest waits for the end of QEMU's pass over its memory. If the target hangs or the network drops the stream, that pass does not end.
The reads wait until the migration goes on, fails or is cancelled, and QEMU sets no limit on that. No data is harmed.

This is what a Linux guest saw under QEMU 7.2, with two disks. It read each of them, and wrote to one, every 10 ms.

| what QEMU did | longest read before keeper-1 | longest read now | longest write now |
| --- | --- | --- | --- |
| migrated the guest in 17 s | 0.06 s | 16.7 s | 0.05 s |
| stalled for 15 s, and failed | 0.06 s | 14.5 s | 0.04 s |
| stalled for 15 s, and was cancelled | 0.04 s | 15.0 s | 0.03 s |
| migrated it for 1 s, waited before the switch-over, and was cancelled | 0.02 s | 1.0 s | 0.02 s |
| migrated it to a file in 1 s, and resumed it | 0.05 s | 0.9 s | 0.03 s |
| dumped its memory, or sampled its rate of dirtying pages | 0.08 s | 0.08 s | 0.08 s |

Post-copy is refused, as it was. By QEMU's source, `calc-dirty-rate` in its other two modes holds reads up for as long as it measures.

**Why no gateway can mend it.** `or_stalls` and `they_reach_it_if_the_keeper_is_killed_too` begin alike, with a read during a pass that does not end. One needs it answered. The other then kills the gateway and the keeper, and needs the guest to run on the target with the right bytes.
To pass both, QEMU must learn of those pages in the middle of a pass. It reads its log only between passes, when the device stops, when the guest's memory changes size, or when its monitor tells it to. A gateway can cause none of these.

**What was tried.**

- *A limit on the wait.* A build that stopped waiting after 0.5 s passed the first of those tests and failed the second. Under QEMU 10 too, it left the guest's cache with wrong bytes and no error. Any limit has that fault once it has run out.
- *Having QEMU read its log early.* This works, but only from QEMU's monitor. `calc-dirty-rate` in the mode `dirty-bitmap` collects the marks, and the migration still sends their pages. It was repeated every 0.12 s under QEMU 10.0, in a stalled first pass.
  The longest read was 0.14 to 2.6 s on an overloaded machine, where without it none was answered in 15 s. The gateway and the keeper were then killed, and the target had the right bytes in seven runs of seven.
  A gateway does not do that itself, since the monitor gives full control of the VM. And under emulation the command crashes QEMU 7.2. It has not been run under KVM or libvirt, and the suite, which has only QEMU 7.2, cannot test it.
  Nor could libvirt's hook do it, since none runs on the source when a migration begins. It would take a process beside each domain.

**What was ruled out from QEMU's source,** and not built.

- *A flag in the used ring,* set while answers are at risk, at which the target would refuse to start the device. By then the source has reported success, so the running VM is lost, and the second test fails.
  The flag must also be cleared before QEMU's last look at the log, which comes only when the last device that shares it stops. A death between the two would still leave stale pages.
- *Making the target refuse the migration,* so that the guest stays at the source. QEMU refuses indexes that disagree, but after a close it takes its own from the used ring, so they agree.
- *Reading those pages again on the target.* It cannot tell a stale page from one that the guest has since changed back, by zeroing it for instance, and would overwrite that.
- *Keeping the socket open after our last process has died,* in a message that QEMU never reads. QEMU would go on reading its log, and then wait for ever for the answer that stops a queue.

**The old bug was worse, so its fix stays.** keeper-1 was rarer: it took the keeper's death during a migration, as when the gateway's container ends, and this shows in every migration of a guest that reads.
But keeper-1 gave the guest wrong bytes with no error, which it could write back to its only copy. This is a wait that is logged, harms no data, and ends when the migration is cancelled.

**Meanwhile** the gateway logs the start of each migration, and says to cancel one that stalls.

**Test.** `or_stalls`, in `crates/ballast/tests/guests/migration.rs`, is expected to fail. The two before it show that reads go on after a cancellation and a failure.
