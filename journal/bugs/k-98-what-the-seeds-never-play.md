# k-98: what the seeds never played

**Found by** an outside reading of 0.3's tests. The seeds with VMs had one lane for each gateway, and no reloads, restores of the monitors or shared volumes with tokens.

**Fix.** New ranges of seeds have two lanes, reloads and shared volumes, and some end with a restore. Earlier seeds play as they did. The new ones found [seeds4-1](seeds4-1-a-target-took-its-sources-place.md) and others.

**What is left.** The simulator's VMs [share a volume only during a migration](../source-lets-go.md). No scenario uses NVMe, QEMU, libvirt or Cinder, which have tests and scripts of their own.

**Tests.** `crates/sim/tests/seeds.rs` plays them.
