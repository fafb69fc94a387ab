# operator-19 and operator-20: a repeated `join` did not do its job

**How it showed.** After `node remove`, `join` said that the disk had already joined, and exited 0 (operator-19). A `join` that was killed at the
wrong moment could never be finished, since "a member of that name already exists" (operator-20).

**Cause.** `join` believed the files that it found, and did not ask the monitors. And each try made a new key, whereas the monitors repeat a certificate only for the same one.

**Fix.** `join` asks, with its token, whether the node has been removed. If so it says that, and with `--force` it erases the disk and joins it as a new node.
It saves its key before it applies. The monitors remember how each member joined, so that a later token will do.

**Tests.** `a_removed_nodes_disk_joins_again_only_by_force` and `a_join_that_never_saved_its_certificate_is_finished_with_any_token`, in `operators/disks.rs`,
fail without the fix. In the reproducers the disk is back in the cluster, and all 60 interrupted joins are finished.

**Cost.** Repeating a finished `join` of a node now needs a quorum, and a token that has not expired. The monitors keep a hash for each member.
