# A saved image is restored only on a record

## The problem

An image fitted its volume unless something proved otherwise. Ten ways round the proofs were found at 62589170, and each restored old memory onto a newer disk: attach-2, -4, -5, -6, -14, -15 and -23, steps-2, leads-4 and clients1-2.
In each a missing fact counted as consent: an unknown time, an unknown history, a shared volume, a missing note.

## The options

| an image is known by | outcome |
| --- | --- |
| a digest of its contents | libvirt 9.0 does not allow it. A trial hook searched its XML, libvirt's files and the daemon's descriptors at `stopped` and `release`, and the image's name was in none. It is open only during a restore. |
| the same, through a process that watches each domain for a save | Not built. It must outlive libvirt and upgrades, and catch a save that took 0.58 s in that trial. |
| a stamp for each run, in the XML | Not built. A hook cannot edit a fresh boot's XML, and a memory snapshot has the stamp of its run's save. |
| its file's exact time | Not known, for the first reason. |
| **the interval of its save** | libvirt records when the job began, and the hook sees the stop. In the trial the file's time lay 0.37 s after the one and 0.21 s before the other. |

Intervals that no longer fit are kept too, up to 16 for a volume. An image that lies in one of those as well is refused, which covers a replaced VM that is saved at the same moment, and clocks that differ.

## Shared volumes

Refusing after any write would send every member of a guests' cluster to an operator. Ignoring all writes would leave a volume that was shared for some other reason unguarded. So the domain decides: with `<shareable/>` it expects writes, and is refused only after a rollback, an import or a new volume.

## Wrong guesses

- *libvirt's open files show which start is a restore.* See [mends3-1](bugs/mends3-1-notes-of-restores.md).
- *A failed restore is another save.* Its interval would overlap the first. The record is instead marked as loaded, and fits again only if the guest never ran.
- *Any record that admits an image will do.* The random histories showed that a failed restore then lost an operator's confirmation, so that is used first.

## What is left

- A wrong image passes if its file was written or touched during the rightful save, and is of no save that the monitors have heard of. `an_older_image_is_refused_though_its_file_has_the_time_of_the_last_save` is expected to fail for that. A copy that is made then also has its times of birth and change within the save, and two fresh boots have the same XML.
- A disk with no attachment, as on a shared volume, is unguarded from QEMU's stop until its save is heard. A save that is reported late vouches for nothing there.
- Until `upgrade finish`, format 8's rule holds, and with it attach-5, attach-6, attach-15, steps-2, leads-4 and clients1-7.
