# guards-10: a backup ends up as another user's

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security. It takes a local user who can make a file where root will write the backup.
- **Promise.** `deploy.md` says that the backup holds a secret, and the code means it for its owner alone.
- **What showed.** User 65534 left an empty file in a folder of mode 1777. Root's backup then belonged to that user, who read all of it, in 4 runs of 4.
- **Cause.** `monitor/src/backup.rs:26` lets any empty file be replaced, and `daemon/src/files.rs:44` gives the new file the old one's owner.
- **Script.** `backup-belongs-to-another-user.py`.

**Fix.** A backup always belongs to its writer, with mode 600, under `/etc/ballast` too, and another user's link is not followed. A credential had the same fault, and keeps its old owner only in a folder that is neither sticky nor open to all.

**Test.** Its script, which failed before the fix and is now an ordinary test.

**Cost.** A backup that root writes over another user's is now root's.
