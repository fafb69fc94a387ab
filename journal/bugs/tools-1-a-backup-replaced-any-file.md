# tools-1: `monitor backup` replaced any file that was not a backup

**How it showed.** Given the name of an exported stream, a node's disk, the signing key or a device, the command replaced it and said "Saved". Given a symbolic link, it replaced the link,
so the copy that was kept off the machine went stale. `credential issue` replaced a credential of the same name and another role. An independent tester of the operator's tools found these.

**Cause.** Whatever did not decode was taken for a damaged backup, and what was not a regular file was not checked at all.

**Fix.** The command follows a link, and replaces only an empty file or a sound backup that is no better. A damaged backup cannot be told from any other file, so it is refused too. `credential issue` compares the role as well.

**Test.** `a_backup_or_a_credential_replaces_no_file_of_another_kind` fails without the fix, and the tester's script now passes. `a_backup_replaces_no_better_one` had demanded that a truncated backup be replaced, and now demands a refusal.

**Cost.** A daily backup fails once its file has been damaged, until that is deleted.
