# fronts3-10: a stopping gateway leaves before its domain has departed

**This bug is open.** [The third check of the clients](../checks/fronts3.md) found it, under real libvirt.

**How it showed.** A gateway got SIGTERM during a vhost migration, and waited for that to end. The guest could then not write on its target.

**Cause,** by inference. The gateway ends as soon as QEMU has stopped its rings, and the hook's word of the departure has to pass through it. Release 0.3 let the target's own write take the volume.

**A fix to try.** Wait too until the hook has spoken for each attachment that was migrating.

**Test.** `leads/a-gateway-stops-before-its-domain-has-departed.py` shows it. It is a race, so that test only reports.
