# mends18-3: newcomers made a held target on TCP hang

**Found by** the [independent check mends18](../checks/mends18.md), in the fix of [fronts2-11b](fronts2-11b-a-held-target-kept-newcomers-out.md).

**How it showed.** A held target sent five writes, with a newcomer after each. None ended after `volume confirm`.

**Cause.** Each write after an arrival used up one of the connection's two probes. With none left, the proof of life was to come with the reply to an earlier write, which itself waited for that proof.

**Fix.** A client is not probed while a newcomer has passed its waiting write. One probe covers all its writes when the door opens, and newcomers wait for that as for any other. A client that gives no proof in 10 s is disconnected.

**Test.** `leads/newcomers-cut-a-held-target-off.py`, which failed in that check.

**Cost.** A target whose network stalls for 10 s just then must connect again.
