# guards-15: a restore made revoked credentials good again

Found by the independent check of credentials at 62589170.

**How it showed.** A revoked admin issued a credential, and a revoked gateway read a volume.

**Cause.** Only the monitors stored revocations.

**Fix.** Each revocation and reinstatement is listed for the nodes, from the one function that changes the settings. See [the gaps of a restore](../restore-gaps.md).

**Test.** `a_restore_gives_back_no_right_that_was_taken_away`.

**Cost.** It needs format 9, and covers only what happened after `upgrade finish`.

**What is left.** A revocation does not wait for a node to hear of it, since it must work when none is up.
