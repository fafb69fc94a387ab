# Snapshots as layers

## The problem

A snapshot must be one moment of a volume that is spread over thousands of groups, taken without visiting them, and must then never
change, though gateways can be cut off with writes in the air. Whatever it costs must not fall on volumes that have none.
[The page](../docs/operating/snapshots.md) says what was built. This says why. Except where a figure is given, options were weighed on paper and not built.

## Decisions

**Which way a deletion merges.** Three ways were considered.

| way | costs | why not |
| --- | --- | --- |
| up: copy the deleted layer into its child | all that the layer holds | deleting the oldest daily snapshot would copy the whole volume, every day |
| in place: free only what is shadowed | the overlap | later overwrites shadow what was left, so a volume with no snapshot would grow to twice its size |
| down: move the child into the deleted layer | what was written between the two | chosen |

Merging down seemed to need the catalogue to rename layers, and to be impossible into a layer that is being written. Both went away with one
observation: layers with the same set of readers are interchangeable. So numbers are never reused or spliced, a volume's ancestry stays one
range however many snapshots come and go, and a write simply goes to the highest layer of its run that the chunk has. A merge step is then a few
ordinary entries, each of which changes nobody's view. Nothing new is logged, replayed or caught up, and a new primary finds what is left by looking.

**Flattening needs no conditional write.** The sketch had flattening and the guest race for each block, "only if still absent". Keeping layer 0 of
every clone empty removes the race: the copy goes beneath the guest's writes, from any gateway, and the clone's snapshots are flattened with it. The
price is that blocks which only a snapshot would have needed are not told apart, and that one merge follows.

**A snapshot is a volume to the attachment protocol.** It has a number, holders and a fence of its own, and so has a flattening. That left attaching,
leases and takeovers untouched. The price is one more run in the map's set of deleted volumes for each live snapshot.

**Ended gateways.** Fencing readers, as sketched, keeps a snapshot from changing, but is not enough. A gateway that has been ended, and a primary that has not
heard so, can still add a write that was sent after the snapshot returned; and a backup that has not heard would serve it a layer that is no longer the top.
Asking members for their epoch before each first write would have put a round trip on the path that must stay within 1.5x. Instead the leader waits, only after a
gateway has ended, until the heartbeats show that every acting member has that map.

**The pause of a shared volume** lasts two rounds of the monitors. If they lose their quorum inside it, writes wait. A holder could end the pause
by itself only with a third round, in which all confirm that they kept it. That is not built.

## What went wrong

- The first rule for "every member has that map" counted a group whose interval was later than the map, since a member has the map of its interval. It has not, until it
  has entered it. A seed showed a primary, dropped unawares, taking an ended gateway's writes, and backups as ignorant keeping them. It took more than 1,500 seeds to find. The
  story `nor_does_a_new_interval_shut_it_out_before_the_members_have_entered_that` and the patch `interval-is-entered` keep it found.
- A merge step that was under way when its volume was deleted met a chunk that the purge had left unsynced, and its primary declared its own sound copy stale. A seed found it. The step now stops.
- The patch `end-has-spread` was at first not caught: the story sent its late write at the very instant of the answer, which the model allows.
- The first flattening read and wrote 1 MiB at a time with a tenant's usual weight. A bystander's p99 went from 2.7 to 9.9 ms, on a busy machine.

## Figures

**The boot storm,** in the simulator (`examples/boot_storm.rs`): 500 clones on 10 gateways read the same 2 MiB, which lie in one group, while one of its three disks is 50 ms
slow. Bystanders' p99 was 552 us, against 557 before. The clones read 1,000 MiB, of which the nodes served about 20, once for each gateway. But the busiest of 12 nodes sent 3.7 times the mean, and
2.5 times once reads of a parent were dealt round the members by segment. **That misses the target of twice.** What the caches do not absorb can come only from the two healthy members of that one group.
To do better, gateways would have to share their caches, or hot chunks have more copies.

**On real processes,** from `bench/snapshots` at 514d159: six nodes in memory, on eight cores of a busy machine. Two runs, in which the figure without snapshots itself varied threefold, so
the ratios of tails are rough. Each pair was taken side by side in time.

| measure | target | seen |
| --- | --- | --- |
| the whole command, 1 TiB under 2,000 writes a second | 100 ms | 11 to 23 ms in 24 tries, half of them shared; listing volumes takes 8 or 9 |
| the longest write meanwhile | 10 ms | 9 to 21 ms, against 8 to 28 with no snapshot: not resolved |
| p99 of writes just after a snapshot, against overwrites | 1.5x | 0.3 to 1.4x, in six pairs |
| the same, for first writes to a clone | 1.5x | 0.4, 0.6, 1.0, 1.1, **1.6 and 4.7x** |
| median read beneath 100 snapshots of 10 writes each | 1.25x | 0.5, 0.8, 1.2, 1.2, **1.3 and 1.4x** |
| the same, where every snapshot wrote within one MiB | 1.25x | 0.7, 1.0, 1.1, **1.5, 1.9 and 2.8x** |
| median read through clones three deep | 2x | 0.5 to 1.2x, with the gateway's cache |
| 1,000 clones | 5 s, no space | 12 and 16 ms, and no bytes |
| a diff of two close snapshots of 1 TiB | by what changed | 50 and 63 ms |
| a bystander's p99 beside a flattening | 2x | 1.0 and **2.8x**; 256 MiB took 4 or 5 s |
| a bystander's p99 beside 500 clones that boot, with no slow disk | 2x | **2.1 and 2.6x**, with 500 more threads on the same cores |

A read pays for each layer that has its segment: a walk of the index, and then one read of checksums for each if there are more than two. That is up to 50 us
beneath 100 layers, which shows against a read from memory of 30. A bitmap of blocks in the index would remove it. Volumes without snapshots were not timed
against an older build: they gain a few branches for each request, and a byte on the wire. Nor was a snapshot timed at 1,500 nodes.
