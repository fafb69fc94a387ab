# k-90: A failing scenario was taken off two promises

**Found by** a reading of the history up to 62589170.

**How it showed.** `scripts/check-promises` could call P47 and P48 held while `big-groups` failed.

**Cause.** The scenario was taken off three rows after it failed, and put back on one.

**Fix.** Both rows name it again.

**Test.** `scripts/check-promises` reads those rows.
