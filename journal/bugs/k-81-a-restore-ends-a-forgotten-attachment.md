# k-81: a restore ends an attachment that the backup and the nodes have both missed

**This bug is open.** It was found by reading the manual's limits.

**How it shows.** A VM is attached after a backup, and over 2,048 changes to attachments follow. After a restore its token opens nothing. No wrong data is served.

**Cause.** The nodes' list of changes is bounded, and a token that is on no record must count as ended, or a replaced VM could return.

**Test.** `an_attachment_that_the_backup_and_the_nodes_have_both_missed_does_not_count_as_ended` is expected to fail.

**No fix has been built.** A token that the cluster's key has made could be suspended instead. But every VM that was replaced in the forgotten time has such a token too, and no record says whose each is.
An operator would have to confirm one by its text, and a mistake would let a replaced VM write, where today's remedy costs a restart.
