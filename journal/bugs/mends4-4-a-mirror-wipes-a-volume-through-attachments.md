# mends4-4: a mirror wiped a volume through attachments

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** All 64 MiB were zeroed where both ends had one token, or two attachments of a shared volume on one gateway.

**Cause.** The lane looked for a copy's source only at the bare door.

**Fix.** Any older client that may write counts, at any door. The search for a copy that zeroes nothing uses the same list.

**Test.** `qemu_may_not_begin_by_zeroing_a_volume_beside_an_older_client_of_any_attachment`.
