# mends3-5: a neighbour's leftover record defeated an evacuation

**Found by** an [independent attempt on the Cinder driver](../checks/mends3.md).

**How it showed.** A neighbour had migrated away, and the deletion of its record was lost. The host's only instance was then evacuated, and later overwrote its successor's block.

**Cause.** The leftover record counted as a user of the host's connection.

**Fix.** It cannot be told from a migration that is under way. So an evacuation or a forced detach is refused if every instance that stays has a newer record elsewhere, and the refusal names those records. Plain detaches and the ends of live migrations go on as before.

**Test.** `field/a-neighbours-leftover-record-defeats-an-evacuation.py`, which failed before the fix. It now also follows the refusal's advice, and demands that the evacuation then holds.

**Cost.** A cold migration makes the same calls as an evacuation, so it is refused while the last neighbour is in a live migration.

## mends3-5b: a neighbour that really stays

The evacuated instance could write through their one connection. The gateway sees one NVMe host, and cannot tell whose write it gets.

| option | outcome |
| --- | --- |
| An attachment for each instance | Not built. A host would have two subsystems for one volume, and by our reading Nova disconnects only when the last instance leaves. |
| Cut the host off if its gateway is silent | Not built. A restart during a cold migration would end a running neighbour, and a host whose gateway lives would be missed. |
| **Ask Nova whether it is an evacuation** | Built, in `evacuations.py`. It replaces the guess above. |

Nova evacuates only from a host that it holds to be down, so the whole host is then cut off. If Nova cannot be asked, or the detach is forced, it is refused, and the refusal names the command that cuts the host off.

**Test.** The same script with `stays`, which failed before, and with `stays nova`. Cinder's own client asks a stand-in there. A real Nova has not been run.

**Cost.** Without an account in `[nova]`, a cold migration beside a neighbour is refused. A neighbour that is not evacuated must have its volume attached again.
