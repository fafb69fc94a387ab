# k-17: any gateway could take a running VM's volume

**Found by** a reading of the security page, and shown by the independent check of credentials at 62589170.

**How it showed.** Another hypervisor told its hook that the domain was arriving, and wrote. The write landed in 0.2 s, and the running guest was paused with an I/O error.

**Cause.** The leader believed the target's word that its guest had arrived.

**Fix.** A target gets the volume [only by an act of its source or an operator](../source-lets-go.md). The impostor can still stand as a target, which keeps the domain from migrating until its credential is revoked or it is released.

**Test.** `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` in `crates/monitor/tests/quorum/handover.rs`.

The script that first showed it, under real libvirt, no longer does at 69f43d58.
