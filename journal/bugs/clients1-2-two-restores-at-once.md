# clients1-2: two restores at once let an outdated image in

**Found by** the second independent check of clients and connectors at 62589170.

**How it showed.** The first was refused, and the second was not checked at all. Five synced files were gone.

**Cause.** Both left the same note, which the first used up.

**Fix.** Each call leaves a note of its own. It counts for the definition that has its ticket ([mends3-1](mends3-1-notes-of-restores.md)).

**Test.** `each_of_two_restores_at_once_is_checked`.
