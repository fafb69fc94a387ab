# monitor-6, monitor-R1, monitor-R2: one party crowded out the others at the leader

| id | how it showed, and why | the fix | its test |
| --- | --- | --- | --- |
| monitor-6 | One gateway on sixteen lanes had a healthy node blamed. A lane that was pushed out of the node's account counted as an independent accuser | Its word stays with another accuser from the same place. The limit on detours is now for each gateway, and not each lane | `one_gateway_on_many_lanes_does_not_bear_itself_out` |
| monitor-R1 | A gateway that heeded no grant was sent every one again five times a second | Reminders slow down to one in 3.2 s. A round has at most 500 volumes, and the least reminded go first | `a_gateway_that_never_heeds_its_grants_is_reminded_ever_less` |
| monitor-R2 | Three nodes whose copies would not fit elsewhere held up every later rebuild, since only the first three were looked at | A node that is refused goes to the back of the queue | `nodes_whose_copies_would_not_fit_elsewhere_hold_up_no_other_rebuild` |

Each test fails without its fix. They were found by reading or by these tests, and have no other reproducer.

**Cost.** A gateway that has been cut off may hear of a change to its volume up to 3.2 s after the cut ends.

**Not mended (monitor-R3).** Volumes and snapshots still share 2^32 numbers, and none is used twice. Every chunk's key holds that number, and the defences against old disks rely on its only ever rising.
Its test, `a_cluster_of_two_volumes_can_make_a_third…`, is expected to fail.

**Attacked.** By reading only: the account when an accuser makes room, and the order of reminders and of rebuilds. Nothing was found.
