# disks-4: one passing error on each member gave EIO

**Found by** the independent check of the store at 62589170.

**How it showed.** Three disks each failed one read in ten. About one read in a thousand got EIO, for a block with three good copies.

**Cause.** In a full group with no outsider, the gateway gave up once each member had answered "damaged". A node's own five tries also followed each other with no pause.

**Fix.** The gateway asks until a member says that it has given the block up, as it already did in every other group. A node's five tries are spread over 30 ms,
and go on for a second while some holder's disk cannot even read its label.

**Tests.** `a_read_outlasts_errors_that_pass_on_every_member` in the simulator, and the gateway's `a_read_that_has_failed_once_on_every_member_is_not_given_up`.
The members in `a_block_is_unreadable_only_when_every_member_says_so` now say that the block is lost, since its old form asserted the bug.

**Cost.** The first EIO for a block that really is lost comes up to 0.1 s later.
