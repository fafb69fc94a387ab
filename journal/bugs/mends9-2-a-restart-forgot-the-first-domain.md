# mends9-2: a restart let a second domain have a plugged volume

**Found by** an independent attempt on the fixes of [fronts2-4](fronts2-4-a-volume-was-plugged-into-two-domains.md).

**How it showed.** After a restart of the gateway, a second domain overwrote an idle first one's block. If the second only read, the first was refused its writes.

**Cause.** Only the second had a note, so the first was forgotten until it connected again.

**Fix.** Each has a note until it closes the volume or its process ends.

**Test.** `leads/a-restart-lets-a-second-domain-have-a-plugged-volume.py`, in both modes, which failed in that attempt.

**Cost.** A disk that is unplugged while it has no connection leaves its note until its domain ends. Remove `VOLUME~PID.plugged` to let another domain write sooner.
