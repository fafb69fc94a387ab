# fronts2-3: a refused write landed once the volume's domain had ended

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** A domain had another's volume plugged in, and its write was refused. After the owner had stopped, its QEMU connected again, and that write landed on the owner's.

**Cause.** The monitors remembered the readers beside an attachment only if an operator had made that.

**Fix.** They remember those beside a domain's too.

**Test.** `leads/a-domains-stranger-writes-by-connecting-again.py`, which failed before the fix.
