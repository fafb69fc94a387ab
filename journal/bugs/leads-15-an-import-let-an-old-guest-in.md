# leads-15: an import did not keep out a vhost guest from release 0.2

**Found by** the independent check of untried leads at 62589170.

**How it showed.** The thawed guest overwrote the imported block.

**Cause.** Only a first write noted that the volume had been taken. An import and a rollback did not.

**Fix.** A grant now calls such a volume taken after anything that outdates a saved image. That is read from format 8's state, so it works before `upgrade finish`.

**Test.** `an_import_replaces_every_guest_that_has_waited_since_the_conversion`.
