# leaves-2: a node at a dead machine's address counted as in its rack

**Found by** the independent check of leaves and peering at 62589170.

**How it showed.** A site was stopped and renumbered, and one machine did not return. The node that had been given its address took its rack too, and 83 of 256 chunks got two copies in one rack.

**Cause.** An address counts for nothing if its holders are down when another node arrives. After a cold start the map has every node up, and the verdict came just after the boot.

**Fix.** The leader holds back a boot at a new address while a holder of it is alive only in the map. That holder is then heard, or declared down first. The rule in the state is unchanged, so this needs no new format.

**Tests.** `identity::a_node_that_takes_a_dead_machine_s_address_in_a_cold_start_…`, in the simulator.

**Cost.** Such a node is welcomed only after the verdict on the dead one.
