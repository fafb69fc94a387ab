# quorum-1: old monitors did not wait for one that was added since

**How it showed.** Two monitors returned on disks from before a third was added, and elected a leader without it. A volume vanished, and a
new one got its number and read its bytes.

**Cause.** The rule for rejoining took the list of monitors from the best log that it had heard of, and that log was old too.

A new model found a second way, which needs only one old disk. A sound monitor's log can end in a change of voters that was committed
unknown to it. It vouched by the earlier voters, while the later ones had gone on without it.

**Fix** (`consensus/rejoin`).

- Sound monitors must overlap the quorums both before and after any change that the best log has yet to apply.
- Failing that, everyone must report. That now includes learners, and whoever any monitor's file names, unless it is known to be removed.
- What a learner or a removed monitor knows to be committed raises the floor too.
- A restarted monitor applies a change of members at once if any later proposal follows it, which proves it committed.
- `monitor declare-lost` takes a number, since an old state has no name for a later monitor. A waiting monitor logs whom it waits for.

If no disk and no file names the later monitor, and it is silent, nothing among the monitors can tell. Then only the nodes can stop them.

**Tests.** `rejoin/members_model.rs` tries every majority, old disk and absence over seven histories of changes, and fails if either of the first two
rules is taken out. In `tests/quorum/old_disks.rs`, two stories and the random histories failed before the fix. 1,500 such histories pass.

**Reproducer.** `stale-founders.py replaced cold`: no election while the third is away, and `after` comes back.

**Cost.** After a power cut, a monitor that was added and never started is waited for too, as is one that a file names by mistake. Reports are longer.

**Attacked.** The rule and `known_commit` were read, and nothing was found. The reproducer and 300 of the random histories passed again. Both sabotage patches
of the rule were applied, and their scenarios still catch them.
