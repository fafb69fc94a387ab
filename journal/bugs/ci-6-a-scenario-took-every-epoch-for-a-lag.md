# ci-6: a scenario took every epoch for a lag

**Found by** CI, in the scenario `two-rewound`.

**How it showed.** It gave up waiting for "a moment without a lag" in one run of three. The others took 107 and 160 s. The failed run had restarted the cluster over 70 times.

**Cause.** Its set-up begins again if the map changes while tenants write. After a restart of everything, each lane's proofs now [take an epoch](../cautions.md), which can come after the cluster is healthy. That was inferred from the code and from the fix's effect, and the epochs were not traced.

**Fix.** After such a restart, the set-up waits until the map has been steady for half a second. Tenants are held meanwhile, and the faults, limits and checks are the same.

**Test.** The scenario then passed four runs of four, in 71 to 81 s.

**What is left.** An independent reading found the scenario less strict, and `laggard-and-two-rewound` with it: disks now seldom go back while lanes are still unheard. Trace the epochs, drop the wait, and begin again only after a real lag.
