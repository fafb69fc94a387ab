# leads-10, k-62, k-89: a replaced VM that was migrated by hand took the volume from its successor

**Found by** seed 62500000254, and shown on real processes by the independent check of leads at 62589170.

**How it showed.** The replaced VM's write landed through `attach --migrating`, and its idle successor was cut off. The seeds' operator had since been kept from making such a migration.

**Cause.** A target's first write ended whoever owned the volume.

**Fix.** A target gets the volume [only by an act of its source or an operator](../source-lets-go.md). If the operator then detaches a holder that had lost the volume before the target was attached, the target never inherits it. A source with no attachment is now followed by `volume confirm`, which is refused if the volume has an owner. `--force` no longer frees a target that was refused.

**Test.** `a_replaced_vm_that_is_migrated_by_hand_does_not_inherit_from_its_successor` in `crates/monitor/tests/quorum/handover.rs`. The seeds make that migration again, and also migrate replaced VMs that have tokens.
