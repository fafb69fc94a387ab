# seeds4-6: the simulated operator never made its volume again

**This flaw of the simulator is open.** Seed 563910000131 found it on d91fd54d, as the only one of 5,000 new seeds that failed.

**How it shows.** The seed ends with "no convergence", while the operator waits for a volume that does not exist.

**Cause.** The operator deleted its VMs' volume in order to make it again. Ballast rightly refused the new one, since fewer than two failure domains were up. The operator took that refusal for final, and went on with its next deed.

**A fix to try.** Give that order again until it succeeds, as is done for one that makes a volume private. That redraws seeds, and has not been tried.

**Test.** It has none but that seed, which CI does not play.
