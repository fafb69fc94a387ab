# tools5-3: restored monitors have only revoked credentials

[An independent check of the operator's tools](../checks/tools5.md) found it. Release 0.3 has it too.

**How it shows.** The daemons renewed their credentials, and the monitors' first ones were revoked with `--serial OLD --keep NEW`. The monitors then lost their state, and the renewed credentials that the package keeps beside it.
`monitor restore` succeeded, but every command said "no quorum" and suggested `monitor found`, which would give the cluster up. The logs advised `credential reinstate`, which needs a quorum.
That showed in 2 of 2 runs, and in one of release 0.3. Without the revocations the cluster came back. No data was lost.

**Cause.** The monitors fall back on the credentials that they were given, which the restored state revokes. `restore` in `daemon/src/monitor/mod.rs` does not check for that.
A monitor that signs its own credential again keeps the serial number, so that a revocation holds, and nothing else signs one without a quorum.

**The way out.** A single restored monitor is a quorum by itself, and can issue itself another credential. The runbook now says so. In a run of those steps the volume read as it had, and three monitors voted again.

**Fix.** `monitor restore` refuses to restore several monitors if its own credential is revoked, and names that way out. To have the signing key make a credential without a quorum was not built, since the monitors would have no record of it.

**Cost.** A shell does not see the renewed credential that a unit names. If that has survived, the restore is refused all the same until `BALLAST_RENEWED_CREDENTIAL` names it, as the refusal says. Only the monitor that restores is checked.

**Test.** `rescue/restored-monitors-have-only-revoked-credentials.py` follows the refusal's advice.
