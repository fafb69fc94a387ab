# identity-2: a twin ended the node that served

**This bug is mended.** No answer was wrong.

**How it showed.** A second process started with a node's credential, from a copied file. Each boot ended the other process, and both were restarted
after a second, as the package's unit does. The real node was ended 7 times in 30 s.

**Cause.** The leader believed any boot that echoed its inquiry.

**Fix.** A process at another address is let in only when its predecessor is known to have ended. If that answers, the newcomer is rejected before it
writes to its disk, and `status` names it. [twins.md](../twins.md) has the design. In the same 30 s the real node was then never ended, and a checked
load of 10,793 requests had no error and waited 34 ms at the longest.

**Tests.** `a_twin_is_rejected_before_it_writes_to_its_disk_and_the_node_can_still_move` on real processes, and
`a_twin_is_rejected_and_named_and_ends_no_node_even_during_a_pause_or_an_election` in the simulator. Both fail without the fix.

**Cost.** A node that crashed, and comes back at another address without its marker, waits until 5 s after its last heartbeat, or after the leader's election.

**An attempt to break it,** by reading only, found nothing new. A twin at the very address of the node, as a clone in another network has, is still taken for a restart.
