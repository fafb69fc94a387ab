# reports-1: A report could overwrite a key

**Found by** [the review of every command](../commands.md).

**How it showed.** `bench --output`, `bench --plot`, `demo --plot` and `verify --history` replaced whatever file they were given, by reading. That could be a key, a backup or a disk.

**Cause.** Each opened its file with truncation, and asked nothing.

**Fix.** One parser of those arguments accepts only a new or empty file, a pipe or terminal, or a file that begins as JSON or SVG does.

**Test.** `a_report_replaces_no_key_or_disk`. It was not run without the fix.
