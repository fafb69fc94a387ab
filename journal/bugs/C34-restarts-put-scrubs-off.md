# C34: Restarts put the weekly scrub off for ever

**Found by** [a reading of the pages that disagree](../checks/contradictions.md). P58 promises a scrub of every copy within a week, and the page on repair promised it only of "a node that runs for a week".

**How it showed.** In the simulator, a rotten block on a node that kept restarting was never mended. It was not played on real processes.

**Cause.** Each group's first scrub came a fixed part of a week after the node's start. So a node that restarted every day scrubbed the same seventh of its groups each time, and never the rest.

**Fix.** That part of the week is now counted on the calendar, from the date that the node is given as it starts. A wrong date only moves the turns.

**Other options.** A new random turn at each start leaves about a third of the groups unscrubbed after a week of daily restarts, by arithmetic. A record of each copy's last scrub needs a new stored field, and a date all the same.

**What is left.** A node that is down at a group's turn, or restarts during that scrub, leaves its copy until the next week.

**Test.** `a_restart_does_not_put_the_weekly_scrub_off`, among the simulator's stories.
