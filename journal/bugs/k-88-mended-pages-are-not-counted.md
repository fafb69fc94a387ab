# k-88: a scrub does not count the pages of checksums that it mends

**This bug is open.** It was a lead of an earlier independent check.

A scrub that finds one of a page's two copies damaged has both written again, and the node logs that. Its counts are of tenants' blocks, none of which was spoilt, and scripts compare them exactly.
So the pages need a count of their own, in the heartbeat and the API. That was not built.

**Test.** The simulator's `a_scrub_counts_a_page_of_checksums_that_it_mends` is expected to fail.
