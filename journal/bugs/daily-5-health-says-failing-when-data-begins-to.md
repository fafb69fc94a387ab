# daily-5: `health` says "Failing" when data begins to move

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class:** false report. **It takes** plain use.
- **Promises:** P66, P130 and N47.
- **What showed:** Straight after `node drain` or `node undrain`, `health` gave 1, said that groups were not taking writes, and advised "Bring back the nodes that are down". None was down, and no write took over 14 ms.
  That followed 13 of 20 orders, in 2 runs of 2. It also followed a join, a reweighting and a change of `failure-domain`. Where it was timed it lasted under 0.3 s, so it chiefly harms a script that checks `health` after each step.
- **Cause:** `monitor/src/planner/groups.rs:125` excuses a new interval whose report is on its way only if a member has just lagged. Any other new interval counts as stalled.
- **A fix to try:** Give that grace to every new interval whose members are all alive and proved.
- **Script:** `health-fails-when-data-begins-to-move.py`

**Fix.** A new interval is also excused if the group has been active within the last two seconds. The first try also demanded that the new interval had not been reported on, and failed in CI. On one core it gave 4 or 5 false reports in 10 orders, in three runs, and this gives none in six. As before, its members must be alive and proved, and the excuse ends within two seconds.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.

The second try also excused a group that leaves had held up for a second, which `a_group_that_leaves_have_held_up…` caught. Such a report is now believed, unless it was sent for a copy.

**It came back with [resting groups](../resting.md).** Such a group peers only when a drain plans it, long after its interval began, so the excuse for a new interval did not cover it. The script showed that in two runs of four on a crowded machine, where leaves are common.
We first excused only an interval that a leave had begun, which left 1 false report in 50 orders. We then found that a primary which had just been woken told the leader that it was stuck, and mended that too, which left 12 in 140.
A log of the groups showed that planning makes the leave's interval the planned one. So a group that was active within two seconds is now excused, however old its interval.
