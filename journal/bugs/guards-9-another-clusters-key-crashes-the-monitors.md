# guards-9: another cluster's key crashes the monitors

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Crash. It takes an operator's slip.
- **Promise.** P88: renewal works without downtime.
- **What showed.** Another cluster's `authority.pem` was copied to the monitors at `begin`. `credential renew` was refused, and `renew-daemons` then made monitors panic, in 4 runs of 4. Two of the three died in 3 runs, which ended the quorum, and one died in the other. None had died again 15 s after a restart.
- **Cause.** `daemon/src/api/server.rs:48` does not check whose key it has read, and `runtime/src/trust/authority.rs:151` asserts that it is this cluster's.
- **Fix.** Refuse a key of another cluster where it is read, and return an error in place of the assertion. Mend guards-3 with it, since an unreadable key now passes the check of an old admin.
- **Script.** `another-clusters-key-crashes-the-monitors.py`.
