# verdicts-1: starved hosts passed for slow disks

**This bug is mended.** It came with the fix of [ci-2](ci-2-the-scale-test-shared-its-processors.md).

**How it showed.** Ten real nodes of 24, with their disks in files, were left almost no processor time. Within two minutes eight were sidelined, each because "its disk takes 1.8s with nothing else to do", or up to 8 s.
Their disks were well. Before that fix the same run sidelined none, since so many nodes that are late make a starved fleet.

**Cause.** The verdict took it that a wait for a processor can only shorten the time for which an operation is seen to be unfinished. That holds in the simulator, whose disks need no processor.
On a real host the operation may be done by a thread of the kernel's or of the node's, which waits for a processor too. When all nodes are starved the median allows for that. When under half are, it does not.

**Fix.** A node that has had two slow reports in a row is a suspect for 30 s. While more than three nodes, and more than one in twenty, are suspects, no such verdict is given (`health/trials.rs`).
That is half of what makes a fleet starved. Fewer starved nodes have no excuse, and are sidelined for their lags as they always were. The reason in the event now names a shortage of processors as the other possible cause.

**Test.** `starved_hosts_are_not_taken_for_slow_disks` had eight verdicts before, and has none. The real run was repeated, and sidelined none.
With all 24 nodes short of processors, a disk that was 50 ms slow was still sidelined after 8 s, and no other.

**Cost.** Four slow disks at once in a small starved fleet are not judged until the shortage is over, as before the fix of ci-2.
