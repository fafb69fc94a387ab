# The last mends, and their tests

A model that wrote none of the code read d4d0a464 to ddc46928, and the trace of seed 500572500000005. Nothing was run. It found no lost write and no wrong answer.

## Leads

1. **No seed notices a restore that loses a whole volume.** Sure, and older than these commits. `sim/src/seed/restore.rs:64` replaces every volume that the restored monitors do not list, whether or not the backup had it.
   If `recall_moves` skipped a move, the replay would delete the original, the audit would skip that id, and the seed would pass.
   *Fix:* keep `volumes(cluster)` in `Backup::take`. After the restore, assert that each of those names that the workload still has is in `kept`.
2. **The mend of shortfall-1 narrows X39, and only the journal says so.** Sure of the code. One answered ping drops a node's clock (`planner/shortfall.rs:60`), and its warning too.
   So while a node on leave reaches any one member of its groups, the groups that it cannot reach stay on two copies, and "groups have lacked" never shows. The only test cuts every peer.
   *Fix:* add a known issue, with "drain that node", and write "none of its peers" in X39 and in the runbook's entry.
3. **The faults that the reports of stragglers caused are still in large fleets, and no test shows them now.** Sure that none does. The cold start, the hot chunk and the node under repair pass because their fleets are under 256 nodes.
   The reports are left in `machines.rs` (24 nodes, forced on), the two tests of `large_fleets.rs`, and half of the seeds, whose fleets are small. `healthy.rs`, `promise_five.rs`, `storms.rs` and `starved.rs` no longer have them at under 256 nodes.
   `Machines` always forces them on, so its test of late packets no longer plays a small fleet as it ships.
   *Fix:* repeat the three tests with `always_names_stragglers`, as expected failures under k-80. Until then, name the three faults in that row.
4. **`note_restore` can cause a false failure.** Fairly sure. Once it has dropped a name, the next `insert` at `sim/src/check/copies.rs:62` returns `None`, so `moved` keeps its old time.
   If the volume has moved again and is not yet flat, the audit looks in it for its parent's writes. *Fix:* test `ledger.volumes.insert(name.clone(), grant.volume) != Some(grant.volume)`.
5. **own-7's test has no upper limit.** It passes at 2.01 and at 20, and seed 1 is never played while seed 0 fails. *Fix:* first assert `worst_window < 2.5`, with a message that does not name the issue.

## What held

- **`note_restore` hides no promised data.** In the trace volume-23 was cloned at 12.08 s, after its round's backup, and moved at 13.99 s. A restore forgets such a volume, moved or not, as the runbook and X26 say.
  **An operator cannot get it back:** nothing adopts its segments, and once the cluster has run a later backup is refused without `--risk-wrong-data`.
  If the backup has the volume, the restored map calls the old id deleted, so the audit skipped it before too. The next attachment puts the name back.
- **`note_left_out`** clears only nodes that the previous restore left out and this one takes in. Seeds leave none out.
- **`is_changing`.** The new excuse ends at the second look that finds the group inactive, so within about 2 s. Only a group that is active at a look earns it again. The other excuse is unchanged, and a dead member, an unproved one or a stuck report still counts at once.
- **own-7** keeps its limit, load and first seed. The excuse for a sole survivor is narrower, and the tests of paths and vouching only gained checks.
- **Encryption and pools.** No fault was found in the refusals of `join`, the exclusive open before a key is destroyed, `ForgottenPool`, or the rule for a crowded round. These were read less closely.
