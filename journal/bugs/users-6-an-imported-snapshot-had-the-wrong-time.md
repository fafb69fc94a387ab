# users-6: an imported snapshot showed the time of its import

**Found by** a trial of 524804dc as an operator would use it. At a second site, old data looked fresh.

**Fix.** A stream's first record has the snapshot's time, which release 0.4 ignores. The import's last step takes the snapshot and dates it in one entry, so a killed import leaves no wrong time.
To take the snapshot, date it and then finish, as a restore of a backup does, would have left a snapshot behind whenever the last step refused a volume with holes.

**Test.** `an_imported_snapshot_has_the_time_of_its_original`.

**What is left.** Ceph's streams and those of 0.4 have no time, and the step needs `upgrade finish`.
