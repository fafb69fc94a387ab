# core1-4: `status` advised salvaging an older disk than another that it listed

Found by an independent check of the core.

**How it showed.** Of three images the oldest was listed first, and its salvage lost 512 of the 768 blocks that the newest had.

**Cause.** Holders were ranked by their roles and numbers. Nobody asked how far their logs went.

**Fix.** They are asked, and ranked for each group ([one ranking](../salvage-ranking.md)).

**Test.** `holders_are_ranked_by_what_they_have_though_the_best_is_no_member`.

**Cost.** It needs format 9.
