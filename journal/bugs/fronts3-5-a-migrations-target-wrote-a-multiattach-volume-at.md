# fronts3-5: a migration's target wrote a multiattach volume at once

**Found by** [the third check of the clients](../checks/fronts3.md), under real Cinder.

**How it showed.** The only instance of a multiattach volume was in a migration that failed with both sides running, and both wrote.

**Cause.** The driver shared such a volume for any second host.

**Fix.** One function now says whether a second host is a migration's target, with or without multiattach. It is if all the records are of one instance.

**What is left** is fronts3-5b. If the volume has other instances it is shared already, and a target writes at once. Holding it back needs an attachment that waits on a shared volume, and a host whose other instances do not use it.

**Test.** `field/a-failed-migrations-target-writes-a-multiattach-volume.py`. With `several` it is expected to fail.
