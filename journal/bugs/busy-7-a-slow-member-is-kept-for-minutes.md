# busy-7: a slow member is kept for minutes, and `status` denies it

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**False report,** P66, and it breaks P8 and P11. It takes two slow disks in a group, or one slow and one dead. The documents say "a second or two", and "5 to 9 s" near the peak.

**How it showed.** At 60% of the peak, a group of 768 MiB still had a member that was 50 ms slow **after 90 s**, in 2 runs of 2, and in two earlier trials. It was being copied at 0.5 to 3.5 MiB/s, and `status` once gave it 16 minutes more.
Its own tenant's p99 was 84 ms with two slow members and 379 ms with one dead, against 24 ms. With one dead, other tenants' was 95 ms against 22.
All that time `status` said of the sidelined nodes, "Tenants do not wait for it". A group of 4 MiB was rid of them.

**Cause.** The haste for such a group only shortens the pacer's pauses (`node/src/scheduler/mod.rs:387`). By the code, its reads and writes still wait in the deferred window, which on a busy disk shrinks to a slice of 16 KiB with a rest after it (`device.rs:225-229`).
The sentence in `status` is unconditional (`daemon/src/diagnosis/mod.rs:337`).

**A fix to try.** Give this repair a least share of the device.

**The false report is mended.** `status` now names each node that is lagging, sidelined or in maintenance and still acts, with the number of its groups. All four findings had the unconditional sentence.
The test is `tenants_are_said_to_wait_for_a_node_that_some_group_must_keep`.

    ./a-slow-member-is-kept-for-minutes.py [dead]

**Since repair has had a least share of the disk,** the script was run once with two slow members and once with one dead, on crowded cores. Each time the group was rid of its slow member within the 90 s, but tenants still wait for it until then.
