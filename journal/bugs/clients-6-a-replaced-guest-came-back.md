# clients-6, clients-6b: a guest that had been replaced took its volume back

**How it showed.** A guest had a write waiting when its gateway went away. Its VM was started again on another gateway, and wrote to the same block. The first gateway returned, with the old VM
still running, and was refused. Then the second gateway was restarted. The old VM got the volume in that moment, its write landed on the acknowledged one, and its successor was locked out.
That breaks P28. An independent tester of the clients and connectors saw it in the code. It was then reproduced under QEMU with vhost-user-blk (clients-6), and with NBD and NVMe (clients-6b).

**Cause.** A takeover fences the old gateway's requests, but the old guest makes them again when it reconnects. It was refused only while somebody else had the volume open.
A [keeper](vms-8-qemu-saw-its-socket-close.md) vouched that its guest still ran, which was true, and nothing said that another had taken its place.

**Fix, for vhost-user-blk.** The monitors remember the revision at which a gateway took a volume for itself, and forget it if that gateway detaches without having written. Each grant gives the latest
such revision of any other gateway (`Grant::taken_at`). A keeper carries the revision at which its guest was first served. If the volume has been taken since, the guest is not served again,
and the log says to end its VM. The keeper itself has not changed.

**Tests.** `crates/ballast/tests/guests/takeover.rs`: `a_replaced_vhost_guest_does_not_get_in…` and `nor_after_its_successor_has_gone…` fail without the fix, and `a_reader_on_another_gateway_replaces_nobody` shows its limit.
`a_grant_says_when_another_gateway_last_took_the_volume_and_wrote` tests the monitors' part.

**Cost.** Availability. A running VM must be restarted if, while its gateway was away, another gateway opened its volume and wrote, or died or was reloaded with it open. A pause does not release it, since its
disk may have changed under its caches. `Detach`, `Grant` and the monitors' state have new fields.

## What that left: clients-6b

An NBD or NVMe guest still comes back. So does a vhost guest whose keeper has been killed, once it makes a new request, and any guest whose successor opened the volume while it was shared.

A QEMU or an NVMe host that reconnects sends the same handshake as a VM that has just been started on that machine, and then its old write as a new one. The gateway cannot refuse one and admit the other.

**Tried.** The monitors barred from a volume any gateway whose guests were still awaited when another opened it. That kept the old NBD guest out. But it keeps out every later VM on that machine too,
as when one is moved back after an ordinary crash: of a hundred simulator seeds, one never got its volume open again. Such a bar needs an operator's order to lift it, which libvirt and Cinder would
not give, so it was dropped. It remains the likeliest cure, and a grant has the same effect by hand.

**Fix.** The bar is back, with [three ways to lift it that need no operator](../bare-names.md): libvirt's hook, a new boot of the machine, and the end of the lost process. Cinder uses attachments, which are never barred.
It holds for all three transports, and replaces the keeper's revision.

**Tests.** `a_replaced_nbd_guest_is_kept_out_too` was expected to fail until then. In the simulator's seeds, lost guests now come back.

**Afterwards.** A real QEMU that had been replaced got an I/O error, and its successor's data stayed, also after the volume had been granted away and back. `status` named it.
