# guards-10: a backup ends up as another user's

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Security. It takes a local user who can make a file where root will write the backup.
- **Promise.** `deploy.md` says that the backup holds a secret, and the code means it for its owner alone.
- **What showed.** User 65534 left an empty file in a folder of mode 1777. Root's backup then belonged to that user, who read all of it, in 4 runs of 4.
- **Cause.** `monitor/src/backup.rs:26` lets any empty file be replaced, and `daemon/src/files.rs:44` gives the new file the old one's owner.
- **Fix.** Keep the owner only when a credential is renewed. Refuse to put a backup in place of another user's file.
- **Script.** `backup-belongs-to-another-user.py`.
