# Deaths and cuts without excuses

**The problem.** A silent node was declared down after about a third of a second, from the days when tenants waited for that. Load explains so short a silence, so the leader
kept estimates of its own queue, of strain in each failure domain, of storms, hotspots and starvation. They were still wrong: a sudden shortage had healthy nodes marked down
on 21 seeds of 32 in a fleet of six ([verdicts-3](bugs/verdicts-3-a-sudden-shortage.md)). Now that a silent node is on leave within milliseconds, the haste buys nothing.

**What we did.** A silence is a death after 5 s. A crash is still known in 30 ms, since closed links are a fact and not a timing. A cut is a complaint that goes on for 1.25 s while the leader hears both ends.
The files for this went from 1,111 lines and 33 constants to 631 and 14. In that fleet of six, no seed of 32 now marks a node down.

| choice | outcome |
| --- | --- |
| 10 s for a death | Not run. The longest pause in our starved fleets is 3 s, and 5 s passed those |
| 5 s always | When 8 of 24 nodes stopped across all domains, each shared a group with two of the others. No roll call could pass, so none got a leave, and all their groups waited 5.0 s where they had waited 1.0 |
| **5 s, or 1 s if a group could not leave the node out** | That test passes at its old limit of 1.5 s. The node must have been steady before, and the fleet not starved |
| a cut by the accuser's own figure for the silence | A gateway that had been cut from everyone reported 5 s as it returned, and got a false cut at once. A liar could do the same |
| **a cut only once the leader has heard of the silence for as long** | Chosen, with a budget for each credential |

**A leave does not protect against a cut of one path.** So an accusation that witnesses have not borne out for 75 ms makes a detour, which moves only primaries. An accuser gets two of those.
A gateway that loses a whole rack waits for the cuts, which take about 1.5 s by their constants. They took from 0.3 to 1.5 s. We have not measured that.

**What it costs.** With isolation off there are no leaves, so a paused node holds tenants for up to 1.5 s, where it was under 0.5 s.

**Wrong guesses.**

- "Nothing hangs on the verdict." Primaries went on feeding a paused node for the 5 s, and on narrow links all of that left at once when it woke. Tenants' p99 was 2.1 to 2.9 times its baseline. A silent node is no longer fed.
- "A leader that hears nobody need only wait until it hears somebody." The first heartbeat would then have condemned all whose links had yet to come back. A reviewer found that by reading.

The roll call before a death has lost its timers too. A verdict simply waits until each absent witness has been heard, or is doomed itself.
The protocol's stories, and a third of the seeds, shorten the 5 s to 170 ms, because the protocol must be safe under wrong verdicts.
