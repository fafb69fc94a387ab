# mends18-2: a replaced sharer that a restore forgot was never held

**Found by** the [independent check mends18](../checks/mends18.md).

**How it showed.** The monitors were restored from a backup that was older than a domain's start. Its gateway stayed away, so it was started elsewhere. The gateway returned before the successor had written, and the old instance later overwrote the successor's block.

**Cause.** A start held only the instances that were known when it connected.

**Fix.** An instance that is first heard of by its connection is held, if another has been started since a restore.

**Tests.** `leads/a-sharer-that-a-restore-forgot-is-never-held.py`, which failed in that check, and `an_instance_that_a_restore_forgot_is_held_only_if_another_has_started_since`.

**Cost.** In a cluster that has been restored, a domain that migrates to a hypervisor with no hook needs `volume confirm` for its shared volumes.

**What is left** is mends18-2b. A gateway that cannot see the old instance's process cannot say which domain it is, so it is not held.
With the old gateway in a PID namespace of its own, the script above lost the successor's block in its one run on d91fd54d. So did its control, in which that gateway returns before the successor starts.
`a_forgotten_instance_is_held_though_its_gateway_cannot_name_it` is expected to fail. It plays only the monitors, with a gateway that reports its client and names no domain.

**That now takes a setting.** A client whose process is hidden [only reads a bare name](../refusals.md#clients-that-cannot-be-seen), on a port as on a Unix socket. The test above shows what the setting gives up.
