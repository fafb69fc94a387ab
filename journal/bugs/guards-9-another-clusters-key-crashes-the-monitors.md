# guards-9: another cluster's key crashes the monitors

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Crash. It takes an operator's slip.
- **Promise.** P88: renewal works without downtime.
- **What showed.** Another cluster's `authority.pem` was copied to the monitors at `begin`. `credential renew` was refused, and `renew-daemons` then made monitors panic, in 4 runs of 4. Two of the three died in 3 runs, which ended the quorum, and one died in the other. None had died again 15 s after a restart.
- **Cause.** `daemon/src/api/server.rs:48` does not check whose key it has read, and `runtime/src/trust/authority.rs:151` asserts that it is this cluster's.
- **Script.** `another-clusters-key-crashes-the-monitors.py`.

**Fix.** A monitor uses its file only if that is this cluster's, whole, and within one step of its own credential. The assertion is now an error.

**Test.** Its script, which failed before the fix and is now an ordinary test. `a_file_is_used_only_within_one_step…` tries the other wrong files.
