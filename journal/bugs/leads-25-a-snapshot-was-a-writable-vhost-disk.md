# leads-25: a snapshot was a writable disk to a vhost guest

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** A guest's buffered write and `sync` succeeded, and the block was unchanged.

**Cause.** `VIRTIO_BLK_F_RO` was never offered. NBD and NVMe already said that a snapshot is read-only.

**Fix.** It is offered for a snapshot.

**Test.** `a_snapshot_is_offered_as_a_read_only_disk`.
