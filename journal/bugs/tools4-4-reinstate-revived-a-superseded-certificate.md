# tools4-4: after a restore, `credential reinstate` revived a superseded certificate

**Found by** the independent check tools4.

**How it showed.** A gateway renewed its credential after a backup, and was then revoked. After a restore, `reinstate` said that it was a member again. It stayed shut out, and its certificate from before the renewal had become good.

**Cause.** A member with only one certificate on record was taken to have that one. A restore forgets the later ones.

**Fix.** That holds only in a cluster that has never been restored. Otherwise `reinstate` takes back only a revocation by name that the backup holds or that followed the restore, and for any other it names `credential issue`.

**Cost.** After a restore, a member whose only certificate was revoked between the backup and the restore, or by its serial number, needs a new credential. P133 now says so.

**Test.** `reinstate-after-a-restore-revives-nobody.py`.

**What is left** is that cost, tools4-4b. `a_gateway_that_was_revoked_since_the_backup_can_be_reinstated` is expected to fail. To mend it, the nodes would have to keep which certificate each member last had.
