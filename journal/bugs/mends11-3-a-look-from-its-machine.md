# mends11-3: a look from its machine let a replaced client back in

**Found by** the independent check of the refusals over TCP (mends11).

**How it showed.** A tool on a lost VM's machine read the volume. A successor elsewhere was then overwritten.

**Cause.** Any client of that address counted as the lost one's return.

**Fix.** An address or a control group stays lost, and is spared only while it has a client.

**Test.** `so_is_another_machine_until_its_guests_are_forgotten`.

**Cost.** A machine whose client did return needs `volume forget-guests` once that has left and another has written.

**The first fix missed** a client that went on to another gateway. An address means the same to all of them, so all now refuse one that is replaced or barred, unless it has a client on another gateway at that moment. That spares a client which has only moved. `a-look-from-its-machine-lets-a-replaced-client-write.py failover` failed before.
