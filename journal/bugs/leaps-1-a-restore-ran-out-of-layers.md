# leaps-1: a restore hid a volume's latest writes once its layer numbers ran short

**Found by** reading, as a lead of [the second check of the operator's tools](../checks/tools2.md). It has not been seen on real processes.

**Cause.** A restore gives each volume about a million more layers, to cover those that the backup does not know. If fewer numbers were left it gave none, so the volume did not read what it had written after a later snapshot.

**Fix.** It takes all that are left. Snapshots and rollbacks of that volume are then refused.

**Test.** `and_though_it_has_nearly_run_out_of_layers`, among the monitor's tests of restores.
