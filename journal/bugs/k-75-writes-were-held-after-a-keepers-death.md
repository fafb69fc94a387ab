# k-75: a domain's writes were held after its keeper had been killed

**Found by** a reading of the manual and the journal at 62589170.

**How it showed.** A gateway and its keepers ended, and a snapshot was taken meanwhile. The guest waited for its write, and so never showed that it ran.

**Cause.** Any change of the volume's revision was taken for a possible migration.

**Fix.** A domain's departure ends its attachment. So the gateway also notes that attachment, and serves the same guest at once while it stands.

**Test.** `a_domain_whose_keeper_was_killed_writes_unaided_though_its_volume_has_been_changed`, which had not ended after 55 s without the fix.

**What is left.** The wait remains without libvirt's hook, and on shared volumes. There a source can outlive its migration with its rights unchanged, and its write would land on its successor's. `a_guest_whose_volume_has_been_elsewhere_repeats_no_write_until_it_shows_that_it_runs` demands that wait.
