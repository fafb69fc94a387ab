# tools2-6: after a restore, `status` blamed a power cut for a wait

**Found by** the independent check of the operator's tools at 26b0c632.

**How it showed.** A gateway that had a volume open in the backup had since been retired. After the restore, that volume's reads waited, and `status` said that nodes had lost power.

**Cause.** A restore leaves every disk unproved, so the backup's holders are awaited.

**Fix.** The wait stays, since a backup cannot know that the gateway left in good order. `status`, the runbook and the changelog now name this cause, and the command that ends the wait.

**Test.** The simulator's `a_restore_waits_for_no_gateway_that_has_closed_the_volume_since_the_backup` is expected to fail.
