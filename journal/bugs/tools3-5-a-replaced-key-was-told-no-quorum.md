# tools3-5: a credential of a replaced signing key was told "no quorum"

**Found by** the independent check [tools3](../checks/tools3.md), as a lead.

**How it showed.** Every monitor was well, and a command began its answer with "no quorum". The runbook's section of that name leads to a restore of the monitors.

**Cause.** The API's client gave that verdict whenever no monitor had answered, for whatever reason.

**Fix.** It tells a failure of TLS over a certificate from other troubles. If most monitors fail so, or all that run, it says that they and the credential do not trust each other, and names the possible reasons.

**Test.** The end of `the_authority_is_replaced_while_tenants_work_and_the_old_one_then_opens_nothing`.
