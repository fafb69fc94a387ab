# rescue-13: `maintenance begin` and `node sideline` dropped a group's last live member

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** Two nodes died, and `maintenance begin` was given for a third 0.1 s later. It said "safe to stop", and 29 groups were left on dead nodes alone.

**Cause.** The roll call held back only the order for one node, and both commands send the order for hosts.

**Fix.** It now knows both, and names every kind of order for hosts, so that a new one must be decided on.

**Tests.** `former::no_order_drops_it_in_favour_of_two_that_have_just_been_killed`, in the simulator.
