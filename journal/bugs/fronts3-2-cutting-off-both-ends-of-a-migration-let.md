# fronts3-2: cutting off both ends of a migration let its target write

**Found by** [the third check of the clients](../checks/fronts3.md), under real Cinder.

**How it showed.** A migration failed, and the volume's state was reset. Its next user read a write of the target's.

**Cause.** The driver detached the hosts in the order of a set. The detach of a source frees its target.

**Fix.** Whatever cuts hosts off now ends the targets first.

**Test.** `field/cutting-off-both-hosts-lets-a-target-write.py`.
