# core1-2: a marker that remembered better did not stop a group that had gone back

**Found by** the independent check of the core at 62589170.

**How it showed.** All three disks forgot a write, and the gateway's host rebooted. The old bytes were served if the monitors' hosts had rebooted too, if each node was killed once more as it started, or if only one node had kept its marker.

**Cause.** A leader without a marker of its own ignored the nodes'. A node replaced its marker before the monitors had judged it, and dropped it when it recovered a failed disk.

**Fix.** The leader ignores the nodes' markers only if it is behind its own. A marker that convicts a disk stays until that disk has recorded the verdict.

**Tests.** `markers::they_do_so_though_the_monitors_have_lost_theirs_…`, in the simulator.

**Cost.** A whole cluster that is put back to a copy needs a salvage if its nodes' hosts have stayed up and its monitors' have not.

**Only one member had kept its marker.** A marker counts records, so it convicted its own disk and said nothing of the others. The host now keeps each group's commit point too: see [reaches](../reaches.md).
`markers::one_marker_is_enough_…` failed before that.

**Still open: the marker is that of a backup which had yet to hear of the commit.** That page has the fix that was tried, and why none can spare sound groups. `markers::and_though_it_is_a_backup_…` is expected to fail.
