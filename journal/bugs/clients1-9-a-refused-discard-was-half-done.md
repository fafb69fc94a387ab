# clients1-9: an NVMe discard that was refused was half done

**Found by** the independent check of clients and connectors after 62589170.

**How it showed.** A discard had two ranges, one of them past the end. It was refused as out of range, and the other range had been zeroed.

**Cause.** Each range was submitted, and checked, by itself.

**Fix.** All of a command's ranges are checked before any is submitted. No other front has a request with several.

**Test.** `a_discard_with_one_range_past_the_end_changes_nothing`.
