# guards-2: an old admin gets the new key to sign

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security. It takes an admin credential of the old key, and a request at the moment when a monitor's file is replaced at `switch`.
- **Promise.** P88, and `deploy.md`: `switch` lets nobody over to the new key on the old one's word alone.
- **What showed.** Four loops of `credential issue` got an admin credential of the new key, in 4 runs of 4. It issued further admins after `finish` and the restarts. The script repeats the copy until the moment is hit, which took 1, 2, 6 and 26 copies. A real replacement has one copy for each monitor, so it is hit only now and then.
  With the commands run only between the copies, 1,142 copies gave nothing.
- **Cause.** `daemon/src/api/session.rs:119` reads the file to check the caller, and `daemon/src/api/members.rs:172` reads it again to sign.
- **Script.** `old-admin-gets-the-new-key-to-sign.py`.

**Fix.** A request reads the file once, and signs with the authority that its caller was checked against. See [the design](../signing-keys.md).

**Test.** Its script, which failed before the fix and is now an ordinary test.

**Repeated.** After the fix, its script passed in 10 runs of 10, and so did its control in one.
