# mends16-3: a restore frees a kept parent

**This bug is open.** [An attempt to break a fix](../checks/mends16.md) found it, and gives its cause and a fix to try. None has been tried yet.

A restore repeats a flattening that its backup missed, and does not keep the parent. So [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) remains across such a restore.

**Test.** `rescue/a-restore-frees-a-kept-parent.py` is expected to fail.
