# core4-2: nodes that had moved kept the lead moving, and never served

**Found by** the independent check of the core at 37bc1576. Release 0.3 has it too.

**How it showed.** The cluster was shut down, and most nodes came back at new addresses. Their disks stayed closed for good, and the monitors had 79 leaders in 63 s.

**Cause.** A node asks every monitor whether it may open its disk, and one that has moved is let in after 5 s of silence under one leader.
After 1 s the followers took those nodes for ones that could not reach the leader. The leader counted only boots and heartbeats, so it handed over, and the 5 s began again.

**Fix.** The leader also counts the nodes that ask it to open their disks (`Openers` in `monitor/src/seekers.rs`). That covers the wait of a damaged disk too.
To have the followers ignore those questions would have been shorter, but a leader that such nodes really cannot reach would then stay.

**Test.** The simulator's `nodes_that_wait_to_open_their_disks_move_the_lead_only_if_it_cannot_hear_them` counted nine changes of leader without the fix, and counts none with it.
On real processes the nodes served after 5 s, in one run after a power cut and one after a shutdown.

**Cost.** If such a node is cut off from the leader just after its question, the leader counts it for 4 s more.
