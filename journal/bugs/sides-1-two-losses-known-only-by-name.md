# sides-1 and sides-2: two losses that are known only by name

**Found by** the checks of a branch that never landed, and is [gone](../format-9.md). Only the names were left in its notes.

**Cause.** The names point at `level_sides`, which gave the sides of a migration their rights. Reading it gave [three ways to lose data](../one-review.md), and we cannot tell which two these were.

**Fix.** None of the three is possible in format 9, where one review decides every volume's holders. If the two were other bugs, they are not ruled out.

**Tests.** `a_target_whose_volume_is_shared_writes_once_its_source_has_heard_that_or_lost_its_lease` and `a_domains_volume_is_not_shared_during_a_migration_nor_is_any_in_format_8`.
