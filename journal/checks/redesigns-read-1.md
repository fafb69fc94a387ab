# The redesigns since 0.4, by reading only

A model that wrote none of it read the changes from 524804dc to dcb49e2c for lost writes, wrong answers, crashes, hangs and breaks of the rolling upgrade.
**Nothing was built or run.** Each lead was traced through the code and has no reproducer yet. "Held" means only that no fault was found. Lines are those of dcb49e2c.

## Leads, the worst first

The first four have since been mended, and each has a test. The rest are open.

### 1. A writer that ends a pause by itself hides its writes from a holder beside it

1d4a067a lets a lane resume only if its grant is `exclusive` (`gateway/src/layers/mod.rs:138`). But a private volume's writer is exclusive while a migration's target
holds the volume beside it (`monitor/src/state/access/attach.rs:185`). Such a volume is paused for that very holder (`may_have_two_writers`).

1. A VM is migrating from gateway A to B, and both hold its volume with layers 0-2.
2. A snapshot or a backup raises layer 3, and pauses the volume. A hears of that, and B does not.
3. For 2.5 s A hears no more, because the monitors have lost their quorum or A is cut off too. It resumes, and writes a block to layer 3. The write is acknowledged.
4. The guest moves to B, which still has not heard, and reads that block. Its stack is 0-2, and nodes check no stack's age (`node/src/group/read.rs`). It gets the old bytes.

B's writes wait for a new grant, so none is hidden. But the guest may write back what it has made of the old bytes. In 0.4 nobody writes layer 3 while a holder has not heard: a snapshot that is given
up lowers the floor again. **Sure of the path;** it needs a snapshot during a migration, and a fault of the monitors.

**Fix:** let no lane resume (`may_resume`, line 143), which is 0.4's behaviour. To keep the gain, the monitors must say in the grant that the lane is the *only holder*.
`!grant.watches_source` is not enough: it misses readers, and a target whose source counts as lost.

### 2. Two overlapping backups with `--keep 1` delete each other

`Store::keep` (`backup/src/catalogue.rs:187`) spares only the caller's own backup, and counts that as present without looking.

1. Two runs of one name overlap, as when two machines have the same job. Each has its snapshots open, so neither releases the other's.
2. Both write their manifests, before either has come to `keep` (`cli/backup/create.rs:108`). Between the two lie several requests to the store and an order to the monitors.
3. A deletes every backup but A, and B every backup but B. It does not matter whether B still finds itself listed.
4. Both print "Saved", the series is empty, and the pruning frees its pieces.

Without that race, a slow run that ends after a later one deletes the newer backup and keeps its own. **Sure.** The first outcome needs `--keep 1`, or more runs at once than are kept.

**Fix:** delete only backups that sort before `latest`. The last of the series then survives any race, and `latest` still stays whatever the clocks say.

### 3. After a move between lanes, an open volume can count as deserted

A holder is deserted while `deserted > token`, and both are numbers of its lane. A transfer takes the new lane's token and keeps the old lane's `deserted` (`monitor/src/state/access/transfer.rs:39`).

1. A deletion asks a busy lane about a volume that has only leftover writes. It answers `Deserted` with, say, 5,000,000. The deletion is refused for another reason, such as an open snapshot.
2. A client comes before the volume is detached. The new attach raises `token` above that, and does not clear `deserted`.
3. The volume moves to a running lane that has counted only to 1,000. `expect_volume` draws that token before the parcel's numbers are known.
4. The volume is deserted again. `volume delete` no longer sees its guest (`state/orders/mod.rs:163`), and deletes it in use. It can also never move again.

**Sure, and rare.** It defeats a guard, and loses nothing without an order to delete. **Fix:** `deserted: 0` in that line.

### 4. A lane that has ended is still awaited for 15 s

An idle lane ends without a word (`Lane::retire`), and the leader retires it after `RETIRE_AFTER`. Until then `writers()` lists the volumes that it gave back, since `GivenBack` ages only when it is added to.
A node that starts in that time holds other lanes' reads of them, for up to 10 s (`node/src/writers.rs`). Other members answer, unless all three have restarted. **Fairly sure; only a delay.**
**Fix:** have the lane ask to be retired.

### 5. Smaller, and less sure

- A pruning in a directory finds running backups by listing `running/`, while each renews its sign by a rename. A file system that moves a renamed entry, as btrfs and tmpfs may, could leave it out of one
  listing, and the pruning would not wait for that run. The window is microseconds, and the file systems were not read. To list twice would all but close it.
- A volume that is between lanes when the quorum is lost waits for the monitors (`lane/moving.rs:150`). [filling-lanes](../filling-lanes.md) says so, but `docs/concepts/architecture.md` promises that open volumes keep working.

## What held

| subject | what was traced |
| --- | --- |
| moves between lanes | stray transfers, attaches, detaches and grants; either life ending midway; a refusal; the lease and the grant's map; passes and views; newcomers to a shared volume; timers and slots left behind; opens during a move; tenures through a reload; proofs at a fork and at a lane's end; the gate of format 10 |
| backups | pruning beside runs and other prunings, and runs that are given up; a failed worker never yields a tree; slots, zeroes and growth; bases after a rollback, a resize, a replaced snapshot, a restore of the monitors and given-up writes; a clone's ancestors; random nonces under GCM-SIV; restores make only new volumes; the S3 client always has static credentials, so it asks no metadata address; orders, queries and the new role wait for format 10 |
| joint snapshots | the two rounds; holders that come, detach or end meanwhile; a volume that becomes shared while its lane's deadline runs; giving up |
| the store and merges | the checkpoint's pace, the count of channels, paid moves, and a pass that is carried into a new round. Only the changed lines and the reclaimer were read |
| ticks | an unfinished group stays awake, and every other is swept |
| crews and the cipher | nested waits, a node's end, and that both libraries get the same key, nonce and header |
| the cold start | the packed table against the old encoding of groups; referrals wait for format 10; a start always ends; the rewritten search for addresses and the reserve give 0.4's results; 0.4's renewals have no unknown field |
| leaves | the budgets only delay leaves and pings |

Not read: Cinder's groups, the changes to who may write, the removal of formats 7 and 8, most of the node's own turn in a crew, and the new brake.
