# guests2-3: one tenant's volumes used up the gateway's room for mappings

**How it showed.** With 32 vhost volumes, one tenant left a connected guest no room for its log of dirty pages, so that guest was disconnected when it began to migrate.

**Cause.** No volume took more than it left, but each could halve what was left. And a guest asked for its log only when it needed it.

**Fix.** A device is counted from the start for all that it needs to migrate, resume or reboot: two logs, and the descriptors of its queues. So none of those is ever refused, whatever its size.
And half of each limit is now set aside as 512 equal allowances, one for each volume, which no other volume can take (`quota.rs`).

**Tests.** `whoever_holds_many_volumes_leaves_a_connected_guest_room_to_migrate`, which was the reproducer and was expected to fail, and `whoever_holds_many_volumes_leaves_a_large_guest_room_to_migrate`.
`whoever_holds_many_volumes_leaves_room_for_a_newcomer` fails if volumes get no allowances.

**Cost.** One volume's guests can map 16 TiB, where they could map 32. The room is still finite. Once it is full, a new guest is refused if it has over 64 GiB, or if 512 volumes are served already. The allowances of descriptors are large enough only with the package's `LimitNOFILE`, or one near it.

**Attacked.** The ledger was read by another, who found nothing. Nothing was run against it but its own tests.
