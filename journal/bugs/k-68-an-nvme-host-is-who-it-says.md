# k-68: on loopback an NVMe host is whoever it says it is

**This bug is open.** **Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** Secrets are demanded only beyond loopback, only a connection's start is authenticated, and nothing is encrypted. A gateway hears that a host is disallowed only from the monitors.

**No fix has been tried.** TLS for NVMe is a new feature. To demand secrets on loopback would cut off every host that 0.3 has served there without one. `join` opens no NVMe port, and `nvme-secrets` works on loopback too.

**Test.** `on_loopback_too_a_host_must_prove_who_it_is` is expected to fail.
