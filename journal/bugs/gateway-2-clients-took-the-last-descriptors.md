# gateway-2: clients could take a gateway's last descriptors

**Found by** a new test of the gateway. Its first version left the gateway no descriptor at all, restarted the nodes and monitors in turn, and had not ended after 55 s.

**Cause.** A lane needs a descriptor to reach a peer again, and any waiting client took each one that came free. `status` said nothing.

**Fix.** New clients wait in the listening sockets once three quarters of the limit are in use. In format 9 `status` names that gateway.

**Test.** `with_no_descriptors_left_guests_go_on_even_through_restarts_of_the_cluster`, in which a crowd of clients causes the shortage. That version was not run without the fix.

**Cost.** A gateway takes a quarter fewer clients for the same limit, and format 9 has one more message.
