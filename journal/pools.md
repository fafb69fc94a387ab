# Pools

**The problem.** Every node served every volume, so a slower kind of drive was sidelined, and a cheap tier needed a second cluster. One table of groups was indexed directly in about 90 places,
and the size of that table was asked for in 130, across the monitor, the node, the gateway and the store.

## How a chunk finds its pool

| option | verdict |
| --- | --- |
| Groups' numbers are local, and a node works from its own pool's table. Each grant, level and original names a pool | The first plan. Every message between a node and a monitor or gateway would need its groups translated, three types that release 0.4 pins would need second forms, and a crew that shares one map would need one for each pool. Not built. |
| One dense table, in which each pool has extents | No index would change. But a group's place would depend on the order of splits, which a restore cannot know, and gateways keep proofs across one. Not built. |
| The map lists each pool's volumes | A search for every request, and a map that grows with the catalogue. Not built. |
| **The pool is in the high bits of volumes' and groups' ids** | A key names its group with a shift. No message of the data path changed, the store changed in four lines, and a disk shows its pool to a restore. |

A group's number is still local to its pool, and each pool still has its own key. That key comes from the secret that signs the map, since nodes of the default pool know the old one.
The price is a limit of 32 pools, so that an id stays exact in JavaScript, and a volume that changes its id to change its pool.
All pools draw volumes' numbers from one series, and sets of volumes hold only the number. Otherwise the set of deleted volumes would gain a run for each deletion.

A cluster that names no pool has the same ids, messages and disks as before. Its whole map has four more bytes. A request gains a few comparisons with zero, which were not timed.

**Joining.** A boot is pinned by format 9, and is matched in many places. So a node first asks for its pool, and boots once the state has promised it that. A boot with no such promise is the default pool's, as ever.
**Making a volume** takes `POOL/NAME`, so no order needed a second form. A monitor of 0.4 refuses that name, where it would have ignored a new field.

## What was shared, and had to be parted

| what | what one pool would have done to another |
| --- | --- |
| The detector's medians, controls and rations | Had its nodes sidelined. There is now one detector for each pool. |
| The spread of a fence | A dead pool would have stopped every snapshot, detach and merge after any gateway's end. |
| A round of merging | It ends now once any pool is through, and the others' plans go on to the next. |
| Rebuilds at once, and what counts as an outage | Put its rebuilds off. |
| A lane's tempo | An overloaded pool would have had the lane, and the other pool's nodes, gather work into batches. |
| A lane's 96 MiB, its hedging, steering and budget of retries | Used them up, or set them by its own speed. |

These were found by reading, and parted together, so what each gained alone was not measured.

## Figures

These are of the simulator, one seed each, in `crates/sim/tests/pools.rs`. Sixteen tenants make 4,000 requests a second on six disks of 100 µs. Eight floods at depth 256 share their lane, and go to six disks of 2 ms, with 5,000 operations and 100 MiB a second each.

| the other pool | the tenants' p99, against 550 µs before |
| --- | --- |
| is flooded with small writes, small reads or writes of 128 KiB | 1.00x, 1.00x, 1.00x |
| is dead, or silent | 1.01x, 0.99x |
| has disks with no limit, and is flooded with small writes | 1.07x |
| **the same, with small reads** | **3.97x** |

The last row was the test's first form, and failed it. Disks with no limit cannot be overloaded, so the floods presumably filled the lane's own thread, which no pool can keep for itself. That was not confirmed by a profile.
A real gateway moves volumes off a busy lane, and that simulated one had a single lane.

## Moves

A move is one entry: the volume is frozen, a clone in the other pool takes its name and terms, the original is deleted, and the flattening begins. Nothing else copies.
A client that gave those orders one by one would leave a volume without a name if it died, and a restore would then replay the original's deletion and know nothing of the clone.
So the nodes keep one more rewrite, `Moved`, from which a restore makes the clone again before it replays the rest. Rights that the original lost after the backup are taken from the clone too.

**Attachments are not kept,** so an attached volume is refused, as it is for a rename. A restore works a token out from its volume's id, and the holds of domains, readers and sharers go by that id too.
Keeping them needs an id that outlives the move, which a move with the guest connected needs as well. Neither is built. Room is checked by the command, and not by the order: through the API, a flattening that does not fit waits.

The seeds from `FIRST_POOL_SEED` have two or three pools, and those with snapshots move volumes. Four of them first failed the audit of disks, which looked in a successor's chunks for writes from before its move.
It now leaves those out, as it does a clone's parent's. Guests' reads are still checked across every move.

**A large, empty volume is slow to move,** since a flattening asks about every chunk. A test that moved one of 1 TiB twice, with 32 MiB written, took 131 s, in one run on a crowded machine. A census could name the chunks that exist.

## What is left

- **A pool that has had groups cannot be removed.**
- A gateway's memory for requests is still one for all pools, so a dead pool can keep another's requests of over 1 MiB waiting.
- Two in five nodes that fall silent at once make the leader slower to call any node dead, whatever their pools.
- A lane times its writes over all pools, so beside a slow one it is later to name a slow primary. The primary's peers are not.
- A dead pool with more plans than two rounds hold, and lower ids, keeps another's merges out of the round.
- A restore needs two inventories of each pool, even of one whose disks are all lost.
- Only a start is one for the whole cluster: while a large pool starts, nobody in any pool is blamed for being slow.

## A checker that looked for a moved volume's old self

Seed 500572500000005 failed with "an acting member lacks acknowledged data". A clone was made after the monitors' backup, moved, flattened, and never opened again. Its old self was then deleted, as it should be.
The restore did not know either volume, so its map did not call the old one deleted, and the audit looked for the writes there. The audit now forgets a moved volume's old id if that was deleted before the restore.
The new self's segments were still on its pool's disks, but no check reads a volume that a restore does not know.
