# k-97: the simulator did not notice the removal of five rules

**Found by** a run of `scripts/sabotage` on 05fe0fc5.

**Cause.** Their stories still ended well without the rule, probably because later rules and cures make up for it.

**Fix.** Four stories now assert their rule itself, and `marker-convicts` names a story in which the gateway's proof is gone too. Each was seen to fail with the patches applied: `replace-tails` alone, and the rest together. The whole set has not been run again.
