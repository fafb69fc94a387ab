# guards-4: the old key outlives its replacement

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security. It takes one fault: a monitor's machine is down during `finish`, and so misses the last copy of `authority.pem`.
- **Promise.** P88, and `security.md`: what the old key signs then opens nothing. `deploy.md` does say to copy the file to every monitor, but nothing checks the last copy.
- **What showed.** `finish` and `renew-daemons` succeeded, and the latter said that the absent monitor would renew when it started. After its return, another `renew-daemons` and a restart of every daemon, all 7 daemons trusted the old key.
  `health` said "Healthy", and an admin of the old key deleted a volume. That was so in 4 runs of 4. The absent monitor was the first, which every client asks first.
- **Cause.** Each monitor signs from its own file (`daemon/src/api/server.rs:48`), and puts that file's authorities into the credential. `ballast/src/deploy/authority.rs:105` passes over daemons that are down, and each step checks only the one before it.
- **Script.** `old-key-outlives-its-replacement.py`.

**Fix.** The old key's retirement is in the monitors' state. No monitor signs from a file that still lists it, and every daemon stops trusting it with the next map. See [the design](../signing-keys.md).

**Test.** Its script, which failed before the fix and is now an ordinary test.
