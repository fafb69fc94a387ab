# fronts3-10: a stopping gateway left before its domain had departed

**Found by** [the third check of the clients](../checks/fronts3.md), under real libvirt.

**How it showed.** A gateway got SIGTERM during a vhost migration, and waited for that to end. The guest could then not write on its target.

**Cause.** The gateway ended as soon as QEMU had stopped its rings, and the hook's word of the departure has to pass through it. Release 0.3 let the target's own write take the volume.

**Fix.** It also waits until the monitors have heard of that domain's end, or the migration has been given up. The limit is still 60 s in all. A VM that has no hook is not waited for any longer than it was.

**Tests.** `a_domain_that_migrates_is_awaited_until_it_stays_or_its_end_has_been_heard`, and `leads/a-gateway-stops-before-its-domain-has-departed.py`.

**Cost.** Such a stop takes the whole 60 s if the monitors are away, or if the migration fails at its end and the guest is left paused.
