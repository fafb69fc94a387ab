# mends15-5: a stranded sharer took its source's departure

**Found by** the [independent check mends15](../checks/mends15.md).

**How it showed.** A failed migration's target was left running. Its source began to migrate again, and then so did that target. The source's departure freed the wrong one, which overwrote the shared volume.

**Cause.** A departure frees the domain's latest target, and nothing says where that came from.

**Fix.** No instance may arrive while two others are held and may still run. With one, the newcomer is either the rightful instance's target or has come from that target, so either may be freed.

**Wrong guess.** We first meant to let the second arrival wait for a confirmation. But the stranded instance may be the first to migrate, and the departure would then free its target.

**Tests.** `leads/a-stranded-sharer-takes-its-sources-departure.py`, which failed before, and `a_departure_frees_no_target_that_may_have_come_from_a_stranded_one`.

**Cost.** A domain with two stranded or replaced instances cannot migrate until one is destroyed, or has been lost and forgotten. The refusal names their gateways.
