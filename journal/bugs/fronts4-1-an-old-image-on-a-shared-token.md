# fronts4-1: an old image was restored onto a shared token, or beneath an overlay

**Found by** the fourth independent check of clients and connectors (fronts4), under real libvirt.

**How it showed.** A domain had a shared volume by a token, with `<shareable/>`. It was saved, was restored, wrote and was saved again, and then its first image was restored. The same went for a domain whose volume backed a local overlay.

**Cause.** Both disks counted as read, and only a write outdated a reader's image. The first expects writes, and the second's writes go to the overlay.

**Fix.** A disk on a token follows a writer's rules, as [mends17-3](mends17-3-a-replaced-vms-image-is-restored-onto-a.md) has it. A reader's save outdates that domain's earlier images.

**Tests.** `only_the_latest_of_a_readers_images_fits`, and `leads/an-old-image-is-restored-onto-a-shared-token.py`, also with `overlay`.

**Cost.** A reader's earlier image needs `volume confirm`. Its latest can still be restored twice, since no volume has changed: a local overlay is as unguarded as any local disk.
