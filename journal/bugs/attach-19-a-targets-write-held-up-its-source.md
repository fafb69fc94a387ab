# attach-19: a target's waiting write held up its source's reads

**Found by** the independent check of attachments at 62589170.

**How it showed.** Both sides of a migration used one gateway, the target's first write waited, and another client connected. The source's read of that range then never ended.

**Cause.** Whenever a client comes or goes, later commands are kept behind every write that is under way. That included a write which was waiting for the source to finish.

**Fix.** While a write waits for its door, it holds back only the clients of that door, among whom its successor would be. To guard it only once it is let go, as the report proposed, would have let a successor's read pass it.

**Test.** `a_write_that_waits_for_its_door_holds_back_only_the_clients_of_that_door`.
