# seeds4-2: the simulated operator left a volume shared, so a stranded target wrote

**Found by** seed 563810020386 on the code of 3d5ed7a4, as one of 500 with VMs and snapshots.

**How it showed.** In a migration by hand, both sides ran. The source wrote, and then closed the volume. The target's write was then acknowledged, with no detach or confirmation.

**Cause.** The flaw was the simulator's. Its trace has the target's door open from its first grant, half a second before the source closed, because the volume was shared.
An earlier deed had shared it, and had been given up while the monitors were away. They refused the detach with which its undoing began, since the nodes had yet to vouch for them. That dropped the remaining steps, of which the last made the volume private again.
Every later deed expects a private volume. On a shared one every attachment of an operator's writes, as is documented.

**Fix.** The operator gives such a detach anew until it succeeds, as it already did the order that ends the sharing. The checker is unchanged.

**Test.** That seed, which passes on 3d5ed7a4 with this change. A later change has redrawn it.

**Wrong guesses.** We took the source's close to have freed the target, and thought that its gateway had heard of the target late. We nearly let no close free a target, which would have taken back the fix that `leads/a-closed-source-does-not-free-its-target.py` tests, and mended nothing.
