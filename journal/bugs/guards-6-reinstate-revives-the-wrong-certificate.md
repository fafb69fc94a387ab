# guards-6: `reinstate` revives the wrong certificate

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security, in plain use.
- **Promise.** P133: `credential reinstate` takes a revoked gateway back. Its help does say that the latest credential becomes good again.
- **What showed.** A second credential was issued for a gateway, never installed, and revoked by serial number. The gateway was later revoked by name and reinstated. The command said that it "is a member again, and reconnects by itself".
  It was still shut out 25 s later, and a process with the stray credential read a volume, in 4 runs of 4.
- **Cause.** `monitor/src/state/reinstate.rs:28` takes the last certificate on record, whatever it was revoked for.
- **Script.** `reinstate-revives-the-wrong-certificate.py`.

**Fix.** `reinstate` revives a certificate only if it was good until the revocation by name, and no other can be the one in use. Otherwise it is refused. Before `upgrade finish` the reason for a revocation is unknown, so this case is refused, unless a thief has shown the stray certificate. See [the design](../revocations.md).

**Test.** `reinstating_revives_no_certificate…` in the monitor's `quorum/guards.rs`, which failed before the fix, and its script.

**Cost.** Format 9 stores the fenced serial numbers.
