# fronts3-3: a restore hid hosts from Cinder's driver

**Found by** [the third check of the clients](../checks/fronts3.md), under real Cinder.

**How it showed.** After a restore of the monitors, a host that Cinder had forgotten went on writing, and live migrations were refused.

**Cause.** A restore knows only a hash of each holder that is later than its backup. The driver took such holders for an operator's, except in a detach of all hosts.

**Fix.** That exception is gone. The one function that lists hosts now knows them by the hashes of the hosts in Cinder's records, and counts any other as a forgotten host.
So the next attachment also ends one that an operator made by hand on a volume of Cinder's, if a restore has lost its text.

**Other options.** The driver could have learnt the names by attaching each recorded host again, but that makes attachments for hosts which have been cut off. So it works the hash out itself, which the nodes' format fixes.

**Test.** `field/a-restore-hides-hosts-from-cinder.py`.
