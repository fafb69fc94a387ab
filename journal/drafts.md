# Three drafts that were held back

Leaves, the new way of spreading news, repair's brake and a shorter path for requests were merged together. Three more changes were written beside them.
None of those had passed the whole suite, and a failure among seven changes would have been hard to trace. So the history holds them, and the program does not.

| commit | what it is | what is known |
| --- | --- | --- |
| 5541ecaa | Nodes report their own stalls, and the leader times nobody | With two slow members, writes waited 77 to 106 ms, against up to 4.7 s. A hung node cost 14 to 20 ms on real processes, against 9 to 22, with a worse median. Both figures are of an earlier form. Its tests on real processes have not been run. |
| 0c8cd226 | Other threads own the monitor's links, and elections take 150 ms | With the draft above, 1,500 nodes were not serving after 65 s, twice. Without either they served after 22 and 29 s. The cause is not known. |
| 2acb0849 | Snapshots of several volumes at one moment, backups that follow the data, and schedules | Nobody has tried to break it. A restore of the monitors brings back old schedules, which could then delete snapshots. |

Each has its own entries for this journal, with the numbers.
