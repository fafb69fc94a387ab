# record-2: a source read what its target had overwritten

**Found by** the independent check of clients' records at 62589170.

**How it showed.** A volume was shared during a migration, while the source's gateway could not hear the monitors. The target's write was acknowledged, and the source then read the old bytes.

**Cause.** Sharing made every target a writer at once (`level_sides`), though the source still had its lease.

**Fix.** `volume share` is refused while a target stands, and waits for a lane that still stands beside another. Format 9 does not level sides. In format 8 the leader refuses.

**Test.** `a_volume_is_not_shared_during_a_migration` in `crates/monitor/tests/quorum/holders.rs`, and the random histories of `state/review/histories.rs`.

**Cost.** A migration must be finished or given up before its volume is shared.
