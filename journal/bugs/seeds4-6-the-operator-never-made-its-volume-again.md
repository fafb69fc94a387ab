# seeds4-6: the simulated operator never made its volume again

**Found by** seed 563910000131 on d91fd54d, the only one of 5,000 new seeds that failed. The flaw was the simulator's.

**How it showed.** The seed ended with "no convergence", while the operator waited for a volume that did not exist.

**Cause.** The operator deleted its VMs' volume in order to make it again. Ballast rightly refused the new one, since fewer than two failure domains were up. The operator took that refusal for final, and went on with its next deed.

**Fix.** After that refusal the operator gives the order anew, as it does one that makes a volume private. Any other refusal to make a volume is still final.

**Test.** That seed, in `failed_seeds.txt`. It failed without the fix.

**Wrong guess.** We expected this to redraw other seeds. On 00c5e418, none of the 600 with VMs that CI plays, and no other that once failed, met that refusal.
