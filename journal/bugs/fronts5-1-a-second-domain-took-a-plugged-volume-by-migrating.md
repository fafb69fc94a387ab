# fronts5-1: a second domain took a plugged volume by migrating

**Found by** the fifth independent check of the clients, under real libvirt, in three runs of three.

**How it showed.** A private volume was plugged into two domains of one host, so the second only read it. The second was migrated, and its write landed on the first's block. The first paused on an I/O error.

**Cause.** Neither had an attachment, so the monitors took the second's departure for the writer's. Only the gateway knew [which came first](fronts2-4-a-volume-was-plugged-into-two-domains.md), and it forgot that when QEMU closed the disk, before the hook ran.

**Fix.** Each time a domain connects, the gateway notes whether it is the second, in `VOLUME~UUID.second`. The hook reports such a domain's end as a plain release, which hands nothing on.
That covers a save too, which by reading would have ended the target of the first's migration. No message or rule of the monitors has changed.

**What we did not do.** The hook could instead have looked for another domain's note as the first. But a first that came under release 0.3 has none, and one that has stayed since before the volume was shared would have stranded a rightful sharer.

**A wrong guess.** The first fix spared a domain that had a note of an attachment. But that note outlives an operator's detach, so a former owner that was plugged back as the second still took the volume. A second never has an attachment, so the exception is gone.

**Test.** `of_two_domains_with_one_plugged_volume_only_the_first_takes_it_along` failed before the fix, and also has the first migrate. `leads/a-second-domain-takes-a-plugged-volume-by-migrating.py`, which found the bug, now passes. CI does not run it, since it judges by waiting.

**Cost.** The second's migration is not refused, since its target cannot know. Its writes wait there, and its target's attachment keeps the first from migrating or starting again until the second ends.
Its saved image is refused until `volume confirm`. Both hold even if the first has let go meanwhile.

**What is left.** In format 8 a target's own write takes the volume, as in release 0.3, and those rules are frozen.
