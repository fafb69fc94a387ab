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

## Chasing the figures

**Most of two misses was the measuring.** The first benchmark took one pair of runs for each figure, on a busy machine, and gave 4.7x for first writes to a clone and 2.8x for
reads beneath 100 snapshots. It now takes many short rounds in turn. Nothing in the path of a write was changed. Also, a daemon that polls yields its processor, and any batch job
there then keeps it for 6 ms: that was the p99 of every write at depth 1, with or without snapshots, until we ran with `--never-poll`.

**Reads beneath many layers** read the checksums of every layer that had the segment, each as a read of its own, and then the bytes. We had meant to add a bitmap of blocks to the
index, at 8 bytes for each segment. But the checksums of sparse layers are nearly always in memory, where a hole shows as one. The store now looks down the layers there, and stops at the first that has
the block. What remains is two walks of the chunk's layers in the index. After a restart, or beyond the checksum cache, a read still pays one page for each layer in doubt.

**Clones three deep** cost a round trip for each level that had anything in the segment: 2.0x with 1,000 scattered writes at each level. Asking all levels at once would bound that, but
multiply the nodes' reads for ever. Instead each answer also says which blocks of its segment the level lacks, so the price is paid once for each segment.

**The boot storm.** Guests that are served from the cache catch up with those in front, and then all miss together. So reads of the same blocks now share one request.
If the whole boot lies in one group, two nodes must serve all of it, and the busiest still sends 2.5 times the mean. It is then 10 MiB, once for each gateway. To do better,
gateways would have to share their caches, or hot chunks have more copies. We built neither.

**Deleting a snapshot** took a bystander's p99 to 6.3x. All of a node's groups moved segments at once, and it was over before the scheduler's brake had learnt anything. A node now makes one move
at a time. It also rested for seven times as long, until [moves were cut into slices](repair.md#flattening-and-merging).

**A diff** asked about every 256 GiB of a volume, changed or not. Each group now says where its next change lies. A primary still walks the volume's keys in its index, in memory.

## Figures

From `bench/snapshots`: six nodes in memory, with the gateway and fio, on six cores of a busy machine. Each ratio is over all the rounds of one run, and single rounds
ranged from a third of it to three times. Every run that was made after the changes above is given. Those marked * were with polling, and so with the 6 ms in both tails.

| measure | target | seen |
| --- | --- | --- |
| the whole command, 1 TiB under 2,000 writes a second, private and shared | 100 ms | 11 to 23 ms, in 80 tries |
| the longest write meanwhile | 10 ms | 5.6 to 8.3 ms, against 5.1 to 7.2 beside another command |
| the same at 1,500 nodes, **simulated** (`examples/scale.rs`) | the same | 2.7 ms; 0.67 ms, against 0.64 before it |
| p99 of writes just after a snapshot: 4 KiB; 512 bytes | 1.5x | 1.02, 0.98*, 1.01*; 0.99, 1.01*, 1.01* |
| the same at depth 16 | 1.5x | 1.15, **1.53\*, 1.53\*** |
| p99 of first writes to a clone: 4 KiB; 512 bytes; at depth 16 | 1.5x | 1.06, 0.95*, 0.97*; 1.38, 0.80*, 0.74*; 0.98, 0.98*, 0.71* |
| the space of a lone 4 KiB | 256 KiB | 256 KiB |
| median read beneath 100 snapshots of 10 writes each | 1.25x | 1.13, 1.24, 1.23*, **1.32\*** |
| the same, where every snapshot wrote within one MiB | 1.25x | 1.18, **1.29**, 1.25*, 1.21* |
| those two, with a client that changes volume every 20 reads | 1.25x | 1.07 to 1.10, and 1.15 to 1.19 |
| median read through clones three deep, beyond the cache | 2x | 1.65, 1.85* |
| 1,000 clones | 5 s, no space | 11 to 16 ms, and no bytes |
| a bystander's p99 beside 500 clones that boot, and a slow disk | 2x | 1.81, from a baseline of 2.7 ms; **5.5 and 6.5\*,** from 1.2 ms; **39\*** on sparse disks and earlier code. Simulated: 1.00 |
| the busiest node's share of that | 2x | 1.30 to 1.98. Simulated: 1.52, and **2.49** if the boot lies in one group |
| a bystander's p99 beside a flattening; a deletion | 2x | 1.78, **3.6, 3.3\*;** 1.94, **2.7** |
| a diff; an export, of ten writes to 1 GiB, 1 TiB and 1 PiB | by what changed | 10 to 13 ms; 13 to 20 ms, whatever the size |
| a rebuild beneath four snapshots and their clones | shared data once | exactly once (`snapshot_costs.rs`) |

**The bystander's figures are misses on real processes, and their cause is only partly known.** The storm's 500 client threads share the six cores, and the bystander's gateway. With
those threads moved to other cores, and no slow disk, one run gave 1.9x where it had been 5.0x. With the slow disk it gave 6.8x, but the machine had by then grown so busy that
the bystander alone had 4.8x. In that state a flattening cost it about what a tenant did who wrote 64 MiB/s. These need a quiet machine, with the guests on cores of their own.

**Volumes without snapshots** were run six times in turn on the commits before and after snapshots came, 3ee36aa and 11bbccd. The medians of processor time were 145 and 130 us for a write, and 41 and 39 for
a read. That shows no cost, but the runs differed among themselves by a quarter, so **3% is not resolved.**

On a quiet machine, f446d5b took a snapshot of 1 TiB in 7 to 10 ms, and held no write over 1.3 ms. The p99 of writes just after one was 0.86x, 0.98x at depth 16 and 1.31x for 512 bytes.
For first writes to a clone it was 1.03x, 0.96x and **1.52x**. That run was stopped before its reads, its bystanders and its boot storm.
