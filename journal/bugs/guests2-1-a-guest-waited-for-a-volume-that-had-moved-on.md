# guests2-1, guests2-2 and part of vms-9: a vhost guest waited for a volume that had moved on

**How they showed.** Since [vms-3](vms-3-qemu-gave-up-on-a-gateway.md), a guest that reconnects waits for its volume. If that volume had been deleted, the guest got the
next one of that name, and its waiting write landed there (guests2-1). The source of a finished migration got its volume when the target closed it, and repeated a write on
top of a later one (vms-9). Apart from that, a reload during a stop's wait for migrations cancelled the stop (guests2-2).

**Cause.** The lobby waited out every refusal alike. And the signal to stop was known only to the program that the reload replaced.

**Fix.** A guest whose volume does not exist is refused, as before vms-3. One that has found its volume open on another gateway, or granted away, and has a write in its rings, does
not open it until it shows that it runs: by a new request, or by being paused and resumed. The log says so. A gateway that has been told to stop does not reload.

**Tests.** In `restart.rs`: `a_guest_whose_volume_is_gone_does_not_wait_for_another_of_that_name`, `a_guest_whose_volume_has_been_elsewhere_repeats_no_write_until_it_shows_that_it_runs` and
`under_qemu_a_pause_shows_that`. In `migration.rs`: `nor_does_it_wait_for_a_private_volume…` and `a_reload_during_that_wait_does_not_cancel_the_stop`.

**Cost.** Availability. If a running VM's volume is opened on another gateway while its own is down, and the VM only waits for its writes, it waits until someone pauses and resumes it.
That is the `busy` case of vms-3's reproducer, and now happens only if [the keeper](vms-8-qemu-saw-its-socket-close.md) has been killed. With QEMU 7.2, a guest that reconnects while its volume has another name hangs until its VM is restarted.

**What is left** needs the keeper to have been killed. A socket stands for a name, so a QEMU that connects afresh, as QEMU 10 does, gets whichever volume has that name.

**Attacked.** By reading only, for a guest that would be held back after a plain restart of its own gateway. Nothing was found.
