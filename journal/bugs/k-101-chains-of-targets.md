# k-101: chains of migrations had not been tried in every order

**Found by** the review of known issues at 62589170.

**How it showed.** It did not. The fix of [an earlier target that took its volume back](an-earlier-target-took-its-volume-back.md) had only one test.

**Cause.** A target's own write decided who had the volume.

**Fix.** [No write does any more](../source-lets-go.md), and among several targets only detaches or an operator choose.

**Test.** `of_a_chain_of_targets_only_the_last_gets_the_volume_by_the_others_detaches` tries all six orders of two detaches among three holders.
