# fronts3-5: a migration's target wrote a multiattach volume at once

**Found by** [the third check of the clients](../checks/fronts3.md), under real Cinder.

**How it showed.** The only instance of a multiattach volume was in a migration that failed with both sides running, and both wrote.

**Cause.** The driver shared such a volume for any second host.

**Fix.** One function now says whether a second host is a migration's target, with or without multiattach. It is if all the records are of one instance.

A volume that has other instances too was left as [fronts3-5b](fronts3-5b-a-sharers-target-wrote-at-once-under-cinder.md).

**Test.** `field/a-failed-migrations-target-writes-a-multiattach-volume.py`.
