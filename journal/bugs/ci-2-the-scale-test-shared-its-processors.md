# ci-2: the test of 48 nodes shared its processors with the simulator's

**How it showed.** In one full run, `scale::a_cluster_grows_and_rides_out_the_three_incidents` found that a disk which was 50 ms slow for 6 s had not been sidelined.
Some 28 of the simulator's tests were running beside it, each on a core of its own.

**Cause.** While every node is short of processors, a lag is excused, so that healthy nodes are not sidelined. A trace of the slow node under such load showed its count
set back each time that the median node's probe took several milliseconds. This is older than the latest fixes. With eight copies of the test and 26 busy threads on 32 cores,
165251f missed the verdict in 2 runs of 4 and sidelined a healthy node in a third, and the present build missed it in 2 of 4. With six copies and 14 threads, each passed 3 of 3.
With five copies and 20 threads, the present build missed it in 3 of 5.

**Fix.** The test now has the machine to itself. Its limits, timing and load are the same. That healthy nodes are blamed on a starved machine was [own-9](own-9-11-a-starved-fleet.md).

**Cost.** A minute and a half of the suite's time.

## A starved fleet gave no verdict on a slow disk

**Cause.** A node cannot tell its wait for the disk from its wait for a processor, so every lag was excused.

**Fix.** It can bound the first all the same. A wait for a processor only lengthens the time until an operation is seen to be done, and only shortens the time for which it is seen not to be.
Nodes report both for operations that had nothing ahead of them. A disk that is never seen to be quick, and is seen to be slow in eight reports, is sidelined whatever is excused, and does not pass its probation (`health/trials.rs`).

**Test.** `a_slow_disk_is_sidelined_though_the_fleet_is_starved` failed before. Over twelve seeds on six kinds of hardware the verdict came after 9 to 21 s, no other node was sidelined, and none was readmitted in the minute after.

**Cost.** A few more bytes in a heartbeat, once a second. A disk that is only sometimes slow, or that never runs empty, is still not judged until the shortage is over.

**Attacked.** Real clusters of 24 nodes were starved in five ways. With every node starved, no healthy one was sidelined, and a slow disk was within 9 s. With ten starved, eight were, which is [verdicts-1](verdicts-1-starved-hosts-passed-for-slow-disks.md).
In the simulator this rule blamed nobody where every disk took 15 ms longer for 10 to 70% of its reads or writes, nor for a hot chunk. With 30% of reads slow on an idle fleet, the older rule of lags sidelined four of 24 in two minutes, which is [verdicts-4](verdicts-4-disks-that-are-often-slow.md).
A disk that turned slow just as a deep overload began was sidelined within 16 s in only 1 run of 12. No healthy node was.
On 2 of 3 other seeds the test above also counts healthy nodes that are marked down, though none is sidelined. They are the same with no slow disk. Its shortage begins all at once, and a fleet is known to be starved only from breaks that have ended. That is [verdicts-3](verdicts-3-a-sudden-shortage.md).

**Seen since.** In a run of the suite beside other work, at a load average of about 140 on 32 cores, the test of 48 nodes sidelined one healthy node while its cluster grew.
The verdict came from the rule of lags, with a probe of 12.6 ms where the node used to take 0.9. It was not traced, and may be a case of verdicts-4.
