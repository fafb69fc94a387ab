# clients1-4: Cinder kept a forgotten target

**Found by** an independent check of the clients and connectors at 62589170.

**How it showed.** A migration's target hung, and the volume was reset and attached again on the source's host. The target woke and took it.

**Cause.** Forgotten hosts were cut off only if the asking host had no attachment itself.

**Fix.** That of field-1, which covers the asking host too.

**Test.** `known_issues/field/a-reset-leaves-a-forgotten-target-able-to-take-the-volume.py`, under Cinder's own services, which failed at 62589170.
