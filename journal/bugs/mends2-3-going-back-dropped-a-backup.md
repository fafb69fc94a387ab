# mends2-3: a reload back to release 0.3 dropped a backup

**Found by** the independent check of the fix for [snaps-3](snaps-3-a-backup-made-a-reload-drop-guests.md), which caused it.

**How it showed.** A client with `ballast:changed:` open was disconnected when its gateway was reloaded back to release 0.3.

**Cause.** Its changes were handed over in a third file, and that release takes exactly two.

**Fix.** Unless the next program's trial says that it reads that file, the changes go in the JSON as before.

The script then showed a second fault, which the fix for [guards-11](guards-11-lists-of-changes-filled-a-gateway.md) had brought. A list that came from 0.3 in the JSON was not among the shared ones, so the next reload panicked. It is now taken in like any other.

**Test.** `release_0_3_gets_a_sessions_changes_in_its_state`.
