# guards-6: `reinstate` revives the wrong certificate

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Security, in plain use.
- **Promise.** P133: `credential reinstate` takes a revoked gateway back. Its help does say that the latest credential becomes good again.
- **What showed.** A second credential was issued for a gateway, never installed, and revoked by serial number. The gateway was later revoked by name and reinstated. The command said that it "is a member again, and reconnects by itself".
  It was still shut out 25 s later, and a process with the stray credential read a volume, in 4 runs of 4.
- **Cause.** `monitor/src/state/reinstate.rs:28` takes the last certificate on record, whatever it was revoked for.
- **Fix.** Remember which certificates a revocation by name has ended, and revive only the one of those that was in use.
- **Script.** `reinstate-revives-the-wrong-certificate.py`.
