# identity-1: peers kept a node's dead address

**This bug is mended.** No data was harmed.

**How it showed.** A node came back at another address, and 96 of 128 groups stayed on two copies for as long as anyone watched. In 15 s its peers sent
over 1,300 datagrams to the old address, and at most four to the one in the map.

**Cause.** The transport asked the map for an address only if the peer was idle or had left a probe unanswered. The old host refused each datagram at once,
which closed the session and cleared its silence, and a node pings a peer that owes it an answer too often for it to go idle. Only a datagram from the node corrected the address.

**Fix.** A remembered address is used only while the peer has been heard there since the session was last idle or closed (`Session::is_in_touch`).
Gateways and nodes share that code. A gateway always speaks first, so its own change of address needed nothing.

**Tests.** `a_node_that_has_moved_is_found_though_its_old_host_refuses_every_datagram`. And in half the seeds over the real transport, half the restarts of nodes and gateways
are now at a new address, with the old one refusing or silent. Of the first 500, 29 failed without the fix. The [rule for twins](../twins.md) delays some moves, which hides the
bug from the script that first showed it, but with that rule and without this fix 23 of the 500 still failed. With both, 1,000 passed.

**Cost.** One look in the map for each message to a peer that has not been heard since it was idle or refused. It was not measured.
