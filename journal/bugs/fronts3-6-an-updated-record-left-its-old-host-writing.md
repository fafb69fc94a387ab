# fronts3-6: an updated record left its old host writing

**Found by** [the third check of the clients](../checks/fronts3.md), under real Cinder.

**How it showed.** `openstack volume attachment set` moved an attachment to another host, and the old one could still write.

**Cause.** Cinder tells the driver only of the new host, and will never detach the old one.

**Fix.** The driver refuses a further host for which no record is waiting, and says to delete the attachment. Cutting the old host off would be a guess, and would end a running guest if it were wrong.

**Test.** `field/an-updated-record-leaves-its-old-host-writing.py`. The check's script expected the update to succeed. Ours also accepts the refusal, if the old host is unharmed and the documented way then works.
