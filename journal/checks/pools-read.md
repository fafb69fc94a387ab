# Pools, read by someone else

**Since then,** leads 2 to 4 have been mended, each with a test. Two are mended in part.

- Lead 1: a refusal by the node alone comes too late, since its boot has been recorded and the pool is then founded. So the leader refuses the boot, which has a test. The node also refuses a map with fewer groups than its store, which has none. What is left is pools-1.
- Lead 5: `--pool default` now writes no pool, which has no test. The rest is pools-5.

A model which wrote none of the code read pools and `volume move`, from 2634415c to 6ff68f96 (chiefly 95b7af9f, 15e09c0f, 6672f331 and 63fbcc42). Nothing was built or run.
It found no lost write and no wrong answer that follows from the documented steps. Paths are under `crates/`.

## 1. A restore that omits a whole newer pool lets that pool be founded over its old disks

1. A pool is made after the backup, and is written to.
2. The monitors are restored without any of its inventories, say because it is down. The backup does not know those nodes, so the restore does not miss them, unless a volume was moved there.
3. Its nodes start. Each is a newcomer, is promised the lowest free number, which is usually the old one, and passes the check at `node/src/session.rs:238`.
4. After two quiet seconds `found` (`monitor/src/state/placement/homes.rs`) makes fresh groups for the nodes that are there by then, on the ground that "nothing has been written yet".

The disks have complete logs of those groups. If fewer nodes are there than before, their stores also have more group bits than the map, and a store only ever splits (`node/src/membership.rs:92`).
The store and the map then put one chunk in different groups. A forgotten node of the default pool is spared this, since a restore splits that pool as far as the inventories show.

Sure that nothing in the state or the node refuses it. What the mismatch then does, a crash or wrong repairs, was not traced. It takes an operator who leaves out inventories.

**Fix.** At `session.rs:238`, also end with a rejection if the pool is not the default, the store has groups, and either `!map.is_founded(pool)` or `store.group_bits() > map.group_bits(pool)`.
The words should say to restore again with this node's inventory, or to wipe its disk.

## 2. An idle pool ends a busy pool's round of merging twice a second

1. Over 512 volumes of one pool have plans, as after a night's snapshots are deleted. Another pool has none.
2. The idle pool's groups report at once, so `through` is not empty, and all 512 plans are `left`.
3. `is_crowded` (`monitor/src/leader/volumes/layers.rs:239`) then holds after 500 ms, and a new round begins. That repeats for as long as the merging lasts.

Each round is a step of the map with 512 plans, sent to everyone. Each drops every primary's move under way. A pass that is carried over does not count (`node/src/group/primary/reclaim.rs`, `begin_round`),
so no plan is retired until all groups get through all 512 within half a second, and the second pass, which moves busy segments whole, does not come. The cursor does go on, so most space is still won back. Sure.

**Fix.** In `is_crowded`, replace `has_more` with `world.state.forest.plans.keys().any(|it| through.contains(&it.pool()))`.

## 3. A lost pool that is newer than the backup can make a restore impossible

1. After the backup a pool is made, and one volume is moved to it. Then that pool's disks and the monitors are lost.
2. With no inventories of it, the restore ends in `UnknownPool` (`monitor/src/state/recovery/restore/pools.rs`, the end of `sort_into_pools`).
3. With those of blank nodes and `--give-up-lost-groups`, `had_groups` is false, so the pool is not founded, and the error is the same.

No option gets past it, so every other pool's volumes stay shut. Sure. It needs a backup from before the pool.

**Fix.** Pass `options` to `sort_into_pools`, and add `|| options.give_up_lost_groups && moved_to.iter().any(|it| it.pool() == pool)` to `had_groups`. Give `UnknownPool` the advice of `TooFewOfPool`.

## 4. A backup that has a mistyped pool refuses the pool that took its number

1. A node joins `stat`, which gets number 1, and a backup is made. The node is removed, as the manual advises, and `sata` gets number 1.
2. A restore with `--forget-missing` drops the node, but keeps the name. So `promise_pool` gives `sata` number 2, its disks say 1, and the restore ends in `OtherPool`.

The only way on is to write the mistyped name into every node's file. Sure.

**Fix.** Call `self.forget_empty_pools()` first in `recall_pools` (`restore/pools.rs:12`).

## 5. `join --pool` before `upgrade finish` changes things, and is refused only afterwards

`ballast/src/deploy/join.rs:472` writes the name with no look at the format. So the token is used, the disk is claimed, and only the daemon fails, with `PoolsNeedUpgrade`. That is so for `--pool default` too.
Under a leader of 0.4 it is never told why, since it sends `AskForPool` (`node/src/session.rs:341`), which that leader cannot read, and no boot. Sure.

**Fix.** Have `join` refuse `--pool` before it enrols, unless the cluster is in format 10. At the least, write no `pool` for `default`.

## What held

- Sets of volumes hold numbers alone, in deletions, short welcomes, cautions and writers. The signature's last volume and the heartbeat's are compared as numbers.
- Indexing by a group's whole id goes through its pool. Splits, cautions, claims, reaches, censuses and a gateway's notes keep to one pool.
- Each pool's key comes from a secret that nodes lack, and a proof names its group with the pool.
- A clone's levels each get their own pool's pass. Unlinking waits for both pools, and an original reaches a primary in another pool.
- A disk whose groups are of another pool than the map says never serves.
- A move is refused in format 9, and for a volume that is open, attached or half imported. It waits for the fence and for receipts.
  A restore makes it again through rollbacks, resizes, renames, lost rights and a second move. Bars go by name, and so stay.
