# checker3-1, checker3-2, checker3-4: procedures that could not be taken up again

These showed when the pages of `docs/operating` were followed with the real package, and their commands were killed at each call that changes a file. None lost data.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| checker3-1 | The state directory had been emptied and not moved away, as a mount point must be. The restore said that it was done. That monitor then ended with "Permission denied" at every start, and there was no quorum. | Root made the file. systemd hands a directory's contents over only if the directory itself has another owner. | The restore gives the file to the directory's owner. |
| checker3-2 | `replace-authority switch` was killed just before its end. `finish` was then refused with "the next step is `switch`", and the old key stayed trusted. | The spare copy of the new key is what shows that `switch` is yet to come, and it is removed last. | Each step first discards a spare key that is the one in use. |
| checker3-4 | An `init` that was killed left too few folders, and the next said only that the directory held a cluster. | `client.toml` was written before the folders. | It is written last. Without it the refusal says to delete the directory, and no command can found a cluster from it. |
| checker3-4 | After a killed restore, the next said only "Not a redb database". | The error had no context. | It names the directory, and says to move it away. |
| checker3-4 | After a restore from a backup that was older than a monitor, and then a power cut, `monitor declare-lost NAME` said that there was no such monitor. | Without a quorum a monitor does not know which of its last entries are committed, and the name is in one of those. | The refusal says to give the number, which has always worked. So does the runbook. |

**Tests.** The four in `operators/interrupted.rs`, and `whoever_tries_its_name_is_told_that_it_is_declared_lost_by_its_number`. Each fails without its fix. The plays that showed the bugs pass.

**Cost.** None.

**Attacked (ledger-2).** `init` looked only for the signing key. In a cluster's directory that lacked it, `init` made a new key, overwrote `client.toml` and the monitors' folders, and kept credentials that the new key had not signed.
So did deleting only the key, which the refusal's "delete it" could be taken to mean. It now refuses a directory with `client.toml` or the first admin's credential too.
`init_overwrites_nothing_in_a_cluster_s_directory_that_lacks_the_signing_key` failed before, and the fix costs nothing. The restore and the change of key were only read: neither removes or replaces anything of which there is no other copy.
