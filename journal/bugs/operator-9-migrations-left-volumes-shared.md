# operator-9 and vms-5: migrations left volumes shared

**How it showed.** After `virsh migrate --offline`, or a live migration that failed early, the volumes stayed shared, and the domain could be started on both
hosts (operator-9). They also stayed shared after a gateway's reload or restart in a migration, or a loss of quorum at its end (vms-5).

**Cause.** The hook shared at `migrate`, after which libvirt may never call again. And the end was asked for once, and refused while an ended lane still counted as a holder.

**Fix.** `migrate` only leaves a note, and the `prepare` that follows within 30 s shares, unless the definition has been saved since, as an offline migration does.
Once QEMU has been launched the hook checks that it really awaits a migration, and otherwise has libvirt stop it. The end is noted in a file until the monitors have heard it.
They put it on record, let no other gateway in, wait out holders that are gone, and finish by themselves. They also end a migration whose other side has been dead for a minute, or has not come in ten.

**Tests.** `a_migration_that_is_offline_or_fails_early…` and `the_end_of_a_migration_outlasts…` in `guests/libvirt.rs`, and the two tests of migrations in the monitor's
`quorum/leases.rs`. All fail without the fix. Both reproducers now find nothing shared.

**operator-9b.** That left a gap. A start within 30 s of a migration that had failed before `prepare` looked like an arrival, and had the volume until the `started` hook.
But at `migrate` libvirt lets a hook edit the definition that has come. The hook now adds a random ticket to its `<metadata>`, and `prepare` shares only for a definition that shows it.
The other checks stay, since an offline migration can save the ticket. `a_start_just_after_a_migration_that_failed_early…` fails without this.

**Cost.** A migration fails if its target takes ten minutes to open the volume. A gateway that is silent as a migration ends is ended after 5 s, as by `volume unshare`. libvirt logs a migrated domain as tainted by a hook.

**Attacked.** The rules of timing were read, and the ticket came of that. Under real libvirt daemons a writing guest was also migrated on NBD, its gateway was killed,
and after `virsh resume` its files were sound. Both reproducers still find nothing shared.
