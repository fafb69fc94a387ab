# core3-2: one rotten bit made a monitor panic at every start

**Who found it.** The independent check [core3](../checks/core3.md).

**How it showed.** With one bit changed in a file that had been closed in good order, the monitor panicked in redb at each start.

**Cause.** As in [core3-1](core3-1-a-rotten-log-was-believed.md), redb parsed pages that it had not verified.

**Fix.** Both the look at the file's format and the real opening verify first. Rot in redb's own version byte, which it reports as a file that needs upgrading, now counts as damage too.

**Test.** Those of core3-1.

**Cost.** That of core3-1.
