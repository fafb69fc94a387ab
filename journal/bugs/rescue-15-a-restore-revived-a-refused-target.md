# rescue-15: a restore revived a migration's target that had been refused

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** Once the source was detached, the refused target's write landed.

**Cause.** The nodes know only whether an attachment is an owner, and the restore took any other for a sound target.

**Fix.** A restore suspends every target, and doubts it, so that it inherits nothing even once it has been confirmed. That needs no new format. A restore stops every gateway, which no migration outlasts.

**Test.** `a_target_that_was_refused_inherits_nothing_after_a_restore`.

**Cost.** A target that is to get the volume after a restore needs `attach --force`.
