# clients-2, clients-2b: a volume whose guest waited for its gateway looked closed

**How it showed.** A gateway was restarted under a running guest, and in between an operator swapped two volumes' names, or rolled one back. Both are refused while the gateway is up.
The guest came back by name, read the other data and overwrote it: 2,121 sectors over NVMe, 26,264 over NBD, and 25,589 over vhost-user-blk after a rollback. Found by an independent
tester of the clients and connectors, with real guests.

**Cause.** A gateway that stops detaches its volumes, and a dead one's are taken from it. Nothing recorded that their guests had not left. QEMU on NBD cannot tell one volume from another,
Linux's NVMe host looks only after it has resumed its writes, and a keeper goes by the volume's number, which a rollback keeps.

**Fix.** The monitors note each name that was in use when its gateway stopped, restarted or was ended. Such a name is *awaited*: its volume is not renamed or rolled back, and no new
volume, clone, snapshot or rename takes it. The volume may still be deleted, and opened on another gateway. The wait ends when:

- the volume is next opened: anywhere, or if it is shared, on that gateway;
- the gateway has renewed its lease for 20 s without a break. QEMU tries to reconnect at least every 16 s, and Linux every 10 s;
- an operator runs `ballast volume forget-guests NAME`, as the refusal says. Cinder does so before a revert, since it knows that no host has the volume.

A revoked gateway's guests count for nothing, so a stolen credential holds up no order. At most 4,096 names of deleted volumes are kept.

**Tests.** `awaited.rs` among the guests' tests, for each of the three transports. In the monitor's `leases`, `a_dead_gateways_guests_are_awaited_until…` and the six after it.

**Afterwards.** In each of the tester's three cases the order was refused.

**Cost.** After a host has died, a volume that it had open needs one more command before a rollback, a rename or the reuse of its name, unless it has been opened since or the gateway has been back for 20 s. So does a shared volume whose client has moved to another gateway, and one whose client closed it while its gateway was paused. Only the refusal shows that a name is awaited. `Detach` and the monitors' state have a new field.

## What that left: clients-2b

A guest that has lost its connection and is no longer awaited still gets whatever has its volume's name. QEMU on NBD reconnects only when its guest makes a request, so an idle or paused one
outlasts the 20 s. So does a guest whose volume a tool has opened meanwhile, and one that the network has cut off from a gateway that stays up was never awaited.

To a gateway such a client is just like one that has died, and NBD gives a returning client no way to say what it had. Waiting for ever would close the first gap, but not the others, and a script that
rolls back a volume after its client has died with a gateway would never succeed.

**Fix.** The timer has gone, and so have the refusals of orders. The order goes through, and the gateway is [barred from the name](../bare-names.md) until its lost clients are known to have ended.
A tool that opens the volume and leaves no longer ends the wait, since it says nothing of the client that was lost.

**Tests.** `bars.rs` among the guests' tests and among the monitor's, which replace those above. `an_nbd_guest_that_is_idle_for_long…` was expected to fail until then.

**Afterwards.** An idle QEMU got an I/O error after its volume had been rolled back. Linux 6.1's NVMe host was disallowed, and allowed again after a rollback: it stayed in `connecting`, and its old write, which had landed before, did not.
