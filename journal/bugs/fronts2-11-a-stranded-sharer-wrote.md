# fronts2-11: a failed migration's target wrote a shared volume beside its source

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** libvirt gave a migration up and resumed its source, but the target ran too, and overwrote the source's block.

**Cause.** On a shared volume an arrival could write at once.

**Fix.** The bare name cannot be written on the target's gateway until the source has departed, the target has ended, or an operator has confirmed it. `status` names that command. A target's attachment was not used, since it would also have caught a neighbour that starts meanwhile, and refused that with the target.

**Tests.** `leads/a-failed-migrations-target-writes-a-shared-volume.py`, which failed in that check, and `a_sharer_whose_source_cannot_depart_waits_for_the_command_that_status_names`.

**Cost.** As on a private volume, writes wait for the end of a post-copy migration, and for an operator if the source's gateway is dead. So do those of a tool that comes to the target's gateway meanwhile.

**The first fix missed** a target whose gateway already had a client of the volume, a domain that began before format 9, and a disk that was plugged in. The target now waits at [a door of its own](../own-doors.md), and its neighbours go on. The same script failed with `neighbour` before that.
