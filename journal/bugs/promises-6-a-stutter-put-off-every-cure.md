# promises-6: a fleet that stuttered put off every cure by half a minute

**This bug is traced and narrowed, and still open.** The [check of the promises](../promise-check.md) found it twice after [its first fix](quorum-3-groups-waited-for-a-verdict.md), both times on an overloaded machine. It breaks P63.

**How it showed.** Of 48 nodes in six racks, one rack ran for a twentieth of the time and another was paused. Writes waited 31 s and 45 s.

**Reproducing it.** The same play on six busy cores gave a longest wait of 2.3 s. We then also stopped the other four racks for 0.5 s in every four, as an overloaded machine might. A write waited **52 s**, and the starved nodes stayed `up`.

**Cause.** Breaks of 0.4 s in six nodes' heartbeats make the fleet count as *starved*. That was all or nothing, with times that were chosen for breaks of 3 s: one node could begin to lag in 5 s, and a group that made no progress was given 32 s, doubled at each change.

**Fix.** Both times are now in proportion to the sixth longest recent break, and are whole only at 3 s. The group's extra time is no longer doubled. The same play then gave 16 s.

**Test.** `a_fleet_that_only_stutters_does_not_wait_half_a_minute_for_a_starved_rack`. Without the fix, 15 of its 48 writes still waited after 20 s.

**What is left.** That is still over "a few seconds", and with breaks of 3 s it is as long as before: `nor_does_one_that_stops_for_seconds` is expected to fail.
A silent node also still has 10 s to answer. Those times keep a fleet that is really starved from collapsing under its own changes.

**The lead k-106.** With ten nodes of 24 starved, most of those were sidelined, and a slow disk twice was not. It was not played again. By reading, both follow from rules that are meant.
Nodes that are starved in slices of under 0.4 s make no breaks, and are sidelined because they are slow. Eight hosts use up a minute's ration of verdicts, and the next only lags until its turn (`verdicts_are_rationed…`).
