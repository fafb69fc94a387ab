# mends20-3: a rightful sharer is taken for a forgotten one

**This bug is open.** [An attempt to break a fix](../checks/mends20.md) found it.

**How it shows.** The monitors have once been restored. A sharing domain's host dies, the domain is started elsewhere without its shared disk, and that is then plugged in. Its writes wait until `volume confirm`.

**Cause.** The monitors first hear of this instance by its connection, just as of [one that a restore forgot](mends18-2-a-forgotten-sharer-was-never-held.md). We kept that fix, since the old bug lost data.

**A fix to try.** Hold an instance only if its process is older than its rival's start. None has been tried.

**Test.** `leads/a-plugged-disk-is-taken-for-a-forgotten-sharers.py` is expected to fail.
