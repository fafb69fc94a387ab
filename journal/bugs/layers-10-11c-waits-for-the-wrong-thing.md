# layers-10, layers-11c: a deletion ended a gateway, and a dead client's volume stayed open

**How it showed.** Deleting a snapshot dropped every guest of a lane that was cut off from the monitors (layers-10). A limited volume stayed open for
as long as its dead client's debt lasted (layers-11c).

**Cause.** Background work ended a holder that had been silent for 15 s, merely to win back space. And closing a client did not wake its volume, so
abandoned commands waited for the limits. Mending that alone was not enough: over TCP a dead client looks like one that has only stopped sending,
until it is sent a reply.

**Fix.** Reclaiming waits for the holder. Closing wakes the volume, and a limited client that hangs up is sent the first bytes of its next reply at
once.

**Test.** The simulator's `layers::deleting_a_snapshot_waits_for_a_holder_that_is_cut_off_and_does_not_end_it`, and the gateway's
`a_limited_volume_is_detached_as_soon_as_its_client_has_gone` and `isolation::a_volume_that_is_deep_in_debt_closes_as_soon_as_its_client_has_gone`.

**Afterwards.** The bystander worked throughout, and the other gateway opened the limited volume at once.

**Cost.** If a volume's gateway is dead, its deleted snapshots keep their space until it is opened elsewhere, snapshotted or deleted.

**Attacked.** A gateway that was cut off from the monitors while it flattened was still ended, with all the guests of that lane, once another gateway took the work. The fix for layers-11c was only read.

**Second fix.** Every copy of a flattening writes the same bytes to the same layer, so two gateways may do it at once. Its export is now shared, and the second waits for nobody.
When it is finished the export is deleted, and nodes refuse its passes. If it had several holders, the parent is kept until that map has reached every acting member, so a late copier never reads layers that are being freed.
`layers::nor_does_a_flattening_end_a_gateway_that_is_cut_off` fails without that, and `a_copy_that_arrives_after…` fails if the passes are not refused. A gateway that returns may copy some blocks again.

**Attacked again.** A member was kept from the map that ended the flattening, while the first gateway was still copying. The parent stayed until it had that map.
`a_parent_stays_until_every_member_refuses…` fails without the wait.
