# rescue-5, k-47: after a restore, a stale or empty member went on with no salvage

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** A restore found one current copy, which was then lost. Its stale second member served old data. A second restore took an empty member for a copy, and served zeroes.

**Cause.** Only the monitors knew that the member was stale. Its disk said that it was complete, so as primary it fed others, and the monitors believed its promotions. A backup that its primary had found stale, and not yet told, was in the same place.

**Fix.** The leader believes no promotion from a primary that is behind. From format 9 on, the map in which such a member leads names it, and it marks its copy incomplete. An inventory leaves out a log that has never been active.

**Tests.** `a_stale_second_member_is_told_so_…` in the restore's tests, and `former::a_member_that_only_the_monitors_know_to_be_stale_…`.
