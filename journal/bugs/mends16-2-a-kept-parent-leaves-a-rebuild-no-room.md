# mends16-2: a kept parent leaves a rebuild no room

**This bug is open.** [An attempt to break a fix](../checks/mends16.md) found it, and gives its cause and a fix to try. None has been tried yet.

The fix of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) keeps a flattened clone's parent until a dead node has been rebuilt, and that rebuild can be refused for the parent's room. We kept the fix, since the old bug lost data and `node declare-lost` ends this one.

**Test.** `rescue/a-kept-parent-leaves-a-rebuild-no-room.py` reports it. It judges by a time limit, so it cannot fail CI.
