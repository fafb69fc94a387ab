# copies-5: a stale member's refusal was remembered for ever

**How it showed.** Two disks were blank. One asked the other for checksums, was refused, and never asked again, though the other then completed its copy. When the third node died, the group stalled for good.

**Cause.** The refusal was noted as a lack of the whole chunk, and kept across intervals. A catch-up with no member's checksums never reached the one place that forgot lacks.

**Fix.** Lacks end with their interval, and a catch-up that every member has refused asks again each second.

**Test.** `damage::a_member_that_was_stale_when_it_was_asked_is_asked_again`, which is the story that first showed it. The write was never answered before, and now is. There is no cost.
