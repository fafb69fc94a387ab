# promises-11a: disks that were full before two nodes died had no room for second copies

**How it showed.** Tenants filled six nodes to 96%, and two died. The groups that those two shared took no writes, since their second copies fitted nowhere. [The earlier page](promises-11a-room-for-a-second-copy.md) has the arithmetic.

**Cause.** Each disk kept a 32nd from tenants, whatever the cluster's shape. Under about a dozen nodes, two deaths need more.

**Fix.** Whenever the homes change, the monitors find the pair of nodes whose death would need most room, allowing for the disks' sizes and for failure domains. The map names that *reserve*, and no node gives it to tenants
(`monitor/src/state/reserve.rs`). No copy is ever deleted to make room. Two rules keep the reserve from doing harm:

- A copy that is away from its home counts towards it. Otherwise second copies would take the reserve, and tenants would then be refused for the sake of another.
- A larger one begins only when it would leave tenants 5% of every disk, both now and once the data has moved. Otherwise adding a fourth node, or losing a fifth, could fill the cluster at a stroke. `status` warns meanwhile.

**Tests.** `disks_that_were_full_before_two_nodes_died…` was expected to fail, and now passes. `protocol/reserve.rs` fills six shapes of cluster and kills two nodes, and has a story for each rule.
Three older tests, and the seeds with small disks, turn the reserve off, so that their disks get as full as they did.
The first reproducer passes, with a wait of 4.8 s. So does the promise check's `full`, which had always failed: two deaths cost it 0.7 s.

**Cost.** Capacity. Equal nodes are full at 73% when there are four, 83% with five, 88% with six and 93% with eight. Six in three racks are full at 77%. Three nodes, and sixteen or more, lose nothing.
So four nodes hold no more than three, and no less would do: after two deaths, two disks must each hold everything. `config set keep-room off` gives the room back, and `status` says so when a disk nears the limit.

**What no reserve can do.** It is for two nodes. To be ready for any number of deaths, a cluster could hold no more than one disk does. Nor is there room to keep in a cluster that was too full when its shape changed.
In both cases a group may still wait for room, and `status` says so. `no_group_waits_though_the_disks_were_too_full…` shows the second, and is expected to fail.

**Attacked.** Thirteen shapes with unequal disks or racks were filled, and two nodes killed. In nine no group waited. The other four needed more than 27%, and `status` did not say so. A drain or a rebuild could also leave a cluster full for tenants.
[Their page](space-1-the-reserve-and-odd-shapes.md) has both. The seeds from 125,000,000,000 now run full clusters with the reserve on.

**Other timings.** The reserve had once seemed too small in 2 of 9 simulated timings. That did not repeat: no group waited in 40 runs of five shapes with the deaths up to 700 s apart, nor in 20 of seven nodes with writes racing the verdict.
The margin is thin, though. In those 20 the fullest disk ended between 98.6% and 99.6% full.
