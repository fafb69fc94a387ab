# leads-11: an NBD client that was replaced under release 0.2 wrote after the step (upgrade-1)

**Found by** the independent check of untried leads at 62589170.

**How it showed.** It overwrote a block that its successor had written after the step.

**Cause.** Format 7 kept only the last two gateways that wrote, and not whether they had lost a client.

**Fix.** From `upgrade finish` on, the bare name of a volume of format 7 that has changed hands writes only on its latest gateway, until `volume forget-guests`. Reads go on everywhere, so that all that was stored still opens. The conversion itself cannot change, since 0.3 must make the same state. Before `upgrade finish` the leader gives the same refusal, until it has itself heard that command.

**Test.** `in_format_9_a_volume_that_had_moved_is_written_elsewhere_only_once_its_guests_are_forgotten`.

**Cost.** One `forget-guests` for each such volume that moves again with neither libvirt's hook nor an attachment.
