# Which host Cinder means

**The problem.** Ballast has one attachment for each compute host, and Cinder one record for each instance. Cinder tells a driver only the volume and a connector, never the record or the instance.
The driver guessed what a call meant from the number of records on the host. Seven bugs had that cause: field-1, field-3, field-5, field-6, field-7, clients1-4 and clients1-8. Three of them lost data.

| option | what became of it |
| --- | --- |
| Count instances, and not records | It mends field-3. But an operator who deletes the leftover record would then cut off the running instance. Rejected on paper. |
| List the records before waiting for the lock | It narrows field-6's race, and leaves it. Rejected on paper. |
| One attachment for each instance | Only this stops an evacuated instance whose neighbour stays on the same host. But the driver is not told the instance, and an NVMe host has one name for a volume. Not built. |
| **Tag each connector, and cut off whatever no record accounts for** | Built. All nine scripts of those bugs pass. |

Cinder stores the connector after the driver has seen it, and gives it back at the detach. So the driver adds a random tag, and later knows just which record is leaving, or that it has already gone.
This rests on Cinder storing the very dictionary that it passed, which Cinder 29 does and does not promise. The tests of field-3 and field-6 would fail if it stopped.
At first every connector was tagged, even where no record waited to store it. `moves.py` then failed, since a forced detach with such a connector passed for a repeat.

Each attachment begins by cutting off every host that no record accounts for, the asking one too. Where the records fit two stories, the driver refuses, and names the command that settles it.

**What is left.**

- Two instances on one host share a connection, so one that is evacuated from a hung host can write a multiattach volume for as long as the other has it there.
- A record from the driver of 0.3 has no tag. The oldest that fits is taken to be leaving, so field-3 remains for it until it is next attached.
- A record from Cinder's older calls names no host. If the volume has several hosts, such a user loses its disk when the last other user of its host leaves.
