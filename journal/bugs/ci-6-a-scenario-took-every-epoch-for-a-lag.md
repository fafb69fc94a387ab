# ci-6: a scenario took every epoch for a lag

**Found by** CI, in the scenario `two-rewound`.

**How it showed.** It gave up waiting for "a moment without a lag" in one run of three. The others took 107 and 160 s. The failed run had restarted the cluster over 70 times.

**Cause.** Its set-up begins again if the map changes while tenants write. After a restart of everything, each lane's proofs now [take an epoch](../cautions.md), which can come after the cluster is healthy. That was inferred from the code and from the fix's effect, and the epochs were not traced.

**The first fix was wrong.** It waited until the map had been steady for half a second. An independent reading found that less strict, since disks then seldom went back while lanes were still unheard.

**Fix.** That wait is gone. The set-up begins again only if a node has lagged or been sidelined, or the cluster is no longer healthy.

**Test.** The scenario itself.
