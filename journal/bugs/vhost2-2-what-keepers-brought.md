# vhost2-2 to vhost2-7: what an attack on the keepers and the note found

| id | how it showed | fix | test |
| --- | --- | --- | --- |
| vhost2-2 | A front end reconnected after a restart with its old socket still open. The old keeper came back too, and two devices served one ring. | A device that starts a ring ends whichever had it, unless it is the one that has come back (`crates/vhost/src/claim.rs`). | `a_front_end_that_reconnects_with_its_old_socket_open_is_answered_once` |
| vhost2-3 | With no note beside the socket, a guest that had left was believed, and its waiting write was not held back. | With no note, only rings that have never been served are believed. | `a_guest_that_may_have_left_is_not_believed_for_want_of_a_note` |
| vhost2-4 | Each connection to one socket got a process, however many there were. | A gateway starts at most eight at a time for a socket, and serves further connections directly. The unit has no limit on tasks. | `one_socket_has_few_keepers_however_often_it_is_connected_to` |
| vhost2-5 | A keeper took the last process that the user was allowed. The gateway could start no thread to wait for it, and died. | It waits without a thread. The check of its credential and a reload could end it in the same way: the first now has a thread from the start, and the second is refused. | `a_gateway_serves_a_guest_however_few_processes_are_left_for_its_keeper`, `with_none_left_it_outlives_a_check_of_its_credential_and_a_reload` |
| vhost2-6 | A keeper inherited a lock that the gateway had been started with, and held it after the gateway had gone. | It closes all that it inherits. | `a_keeper_holds_no_lock_that_its_gateway_was_started_with` |
| vhost2-7 | A gateway that was its container's first process started keepers, which cannot outlive it and which it would never reap. | It starts none, and logs that. | `a_gateway_that_is_its_containers_first_process_starts_no_keeper` |

Each was seen to fail without its fix.

**Cost.** Each request takes an uncontended lock twice. A front end that brings used rings with writes waiting to a gateway that has no note of it waits until its guest shows that it runs.
The count of keepers begins again at each restart or reload.

**Attacked.** The claims on rings were read against a boot, a reset, a reload, a keeper's return and two disks of one volume, and no way to a hang or a refusal was found. Nothing new was run for them.
Later, for vhost2-5, a gateway that could start no thread was twice ordered to renew its credential. It did so, and went on serving.
