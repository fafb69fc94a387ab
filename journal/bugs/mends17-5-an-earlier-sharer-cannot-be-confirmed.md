# mends17-5: an earlier sharer could not be confirmed

**Found by** [an attempt to break a fix](../checks/mends17.md).

**How it showed.** A domain was started twice, and the second instance was destroyed while its gateway was dead. The first one's write waited, and the `volume confirm` that `status` advised was refused.

**Cause.** A confirmation freed only the latest instance, and the monitors had not heard of that one's end.

**Fix.** If the latest is not held, a confirmation frees one that a later start has replaced and that is still connected. The latest is then held in its place.

**What we did not do.** To free any held instance would be simpler. But a confirmation that is repeated, or that comes just after a departure, would then free a stranded target. So the offer ends with the first confirmation, and when the domain next migrates.

**Tests.** `leads/an-earlier-sharer-cannot-be-confirmed.py`, which failed before, and `a_confirmation_undoes_a_second_start_once_and_not_after_a_migration`.

**Cost.** The monitors take the operator's word that the later instance is not the one to keep, as they already did once that had ended.
