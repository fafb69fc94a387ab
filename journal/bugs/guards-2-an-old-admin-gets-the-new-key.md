# guards-2: an old admin gets the new key to sign

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Security. It takes an admin credential of the old key, and a request at the moment when a monitor's file is replaced at `switch`.
- **Promise.** P88, and `deploy.md`: `switch` lets nobody over to the new key on the old one's word alone.
- **What showed.** Four loops of `credential issue` got an admin credential of the new key, in 4 runs of 4. It issued further admins after `finish` and the restarts. The script repeats the copy until the moment is hit, which took 1, 2, 6 and 26 copies. A real replacement has one copy for each monitor, so it is hit only now and then.
  With the commands run only between the copies, 1,142 copies gave nothing.
- **Cause.** `daemon/src/api/session.rs:119` reads the file to check the caller, and `daemon/src/api/members.rs:172` reads it again to sign.
- **Fix.** Read it once, and sign with the authority that the caller was checked against.
- **Script.** `old-admin-gets-the-new-key-to-sign.py`.
