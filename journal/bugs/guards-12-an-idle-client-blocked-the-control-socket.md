# guards-12: an idle client blocked the control socket

**Found by** the independent check of the guards at 62589170.

**How it showed.** Behind four idle connections, libvirt's hook failed after 30 s.

**Cause.** The gateway waited up to 15 s for each connection's line before it accepted the next.

**Fix.** Each line is read in a task of its own (`desk.rs`). Orders take turns only to be carried out.

**Test.** `idle_connections_to_the_control_socket_hold_up_no_order_and_prevent_no_reload`.
