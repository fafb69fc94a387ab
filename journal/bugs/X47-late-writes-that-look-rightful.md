# X47, X48 and X61: late writes that look rightful

**These are open.** Each was a limit in 0.3's promises, and counts as a bug because it excuses a late write. [In each the gateway sees just what it would in a case that it must serve](../replaced-clients.md#what-cannot-be-mended), so no default can prevent it. Attachments do.

**Tests.** `nor_on_that_of_a_successor_on_another_gateway` and `a_host_that_is_allowed_again_brings_no_old_controller_back` are expected to fail.
