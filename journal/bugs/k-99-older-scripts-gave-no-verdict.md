# k-99: some scripts of older bugs gave no verdict

**Found by** the last promise check of 0.3, in which 13 of the 98 scripts of the bugs at 165251f gave no verdict.

**This is partly open.** [They have all been run again](../checks/reproducers.md#the-scripts-of-the-bugs-at-165251f), and two that no longer fitted were adapted and passed. Six others still give no verdict. Their bugs have tests of their own in CI.
