# k-81: a restore ends an attachment that the backup and the nodes have both missed

**It is left only for an old backup,** since [the monitors back themselves up](../own-backups.md) before the nodes forget. It was found by reading the manual's limits.

**How it shows.** A VM is attached after a backup, and over 2,048 changes to attachments follow. After a restore its token opens nothing. No wrong data is served.

**Cause.** The nodes' list of changes is bounded, and a token that is on no record must count as ended, or a replaced VM could return.

**Test.** `an_attachment_that_the_backup_and_the_nodes_have_both_missed_does_not_count_as_ended` is expected to fail. `a-restore-cuts-a-running-vm-off.py` restores a monitor's own backup instead, and fails without those.

**An option that was not built.** A token that the cluster's key has made could be suspended instead. But every VM that was replaced in the forgotten time has such a token too, and no record says whose each is.
An operator would have to confirm one by its text, and a mistake would let a replaced VM write, where today's remedy costs a restart.
