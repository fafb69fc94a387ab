# ci-13: members that the map had all down never asked each other again

**Found by** the full CI, in which `long-absence-restarts` failed with "no write was acknowledged after a pause".

**How it showed.** The scenario pauses all three nodes, gives an order, kills the monitors and resumes the nodes. The other groups went on, but the probe's committed nothing for over 30 s. Its primary logged that one backup had 345 of the 380 entries sent.

**Cause.** Since [k-64](k-64-an-order-was-confirmed-before-a-node-could-prove-it.md) that order waits for the nodes' receipts, and so returns only once the monitors have declared all three down. The nodes then hear that, and no monitor is left to take it back.
They go on all the same. But a primary asked again about an overdue entry only if the map had that backup alive, so one lost message stopped the group for good. Five scenarios have this set-up.
The logs do not show which message was lost. The simulator's story loses an entry, and stalls in the same way.

**Fix.** A node that its own map has down no longer takes that map's word that a peer is down, and so asks again. What counts as acknowledged is unchanged, and so is the scenario.

**Other options.** To ask every acting member, whatever the map says, would add traffic to every group that waits for a dead node. To have the scenario avoid this state would have hidden a real stall.

**Wrong guesses.** The first two stories passed without the fix, since their nodes never heard the map that had them down.

**What is not shown.** [An independent check](../checks/mends24.md) found no harm in the fix, but could not bring the stall about on real processes without it, in four runs.

**Test.** The simulator's `and_survives_a_lost_entry_though_they_had_given_up_on_its_silent_members` failed without the fix.
