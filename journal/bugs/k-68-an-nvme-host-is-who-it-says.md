# k-68: any local user could pose as an NVMe host

**Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** Secrets are demanded only beyond loopback.

**Fix.** Without secrets, the port now admits [only the users that NBD's does](k-67-a-local-user-opens-any-volume.md). Linux's own host connects as root.
To demand secrets there would have cut off every OpenStack host, since os-brick passes none on.

**Test.** `any-local-user-opens-a-loopback-port.py`, which fails without the fix.

**Still open.** Those users can pose as any host, though NBD's socket gives them the same volumes anyway. `on_loopback_too_a_host_must_prove_who_it_is` is expected to fail.
Nothing is encrypted, and TLS for NVMe would be a new feature. A gateway hears that a host is disallowed only from the monitors.
