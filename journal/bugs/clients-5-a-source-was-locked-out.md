# clients-5: the source of a migration was locked out

**How it showed.** A guest on NBD was migrating, its volume shared as the libvirt hook does it, and the source's gateway was down for 70 s. When it came back, the volume was
the target's alone. The source's QEMU could not finish its requests, so it could neither hand the guest over nor be told to cancel, and neither VM ran.
Found by an independent tester of the clients and connectors.

**Cause.** The monitors ended the sharing once either side had been silent for a minute. That limit was meant for a target that has died.

**Fix.** The monitors note which gateways hold the volume as a migration begins. A silent one of those is waited for ten minutes, which is the `reconnect-delay` that
[qemu.md](../../docs/operating/qemu.md) gives. After that QEMU has given up its requests anyway. A silent target still gets one minute.

**Test.** `a_silent_source_is_waited_for_as_long_as_its_qemu_waits_and_no_longer` in `crates/monitor/tests/quorum/leases.rs`, which fails without the fix. In the tester's case, under QEMU, the migration now completes.

**Cost.** If the source's machine dies and no hook ends the migration, the volume stays shared for ten minutes where it was one. The monitors' state has one more field.
With a longer `reconnect-delay`, or a source that did not have the volume open as the migration began, the lock-out can still happen: end the target's QEMU, or share the volume.

**Since then** [attachments](../attachments.md) have replaced that timer, and its test went with it. `a_source_that_is_shut_down_frees_no_target_but_a_confirmation_then_does` tests today's rule.
