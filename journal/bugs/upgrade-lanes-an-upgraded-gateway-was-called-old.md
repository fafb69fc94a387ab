# upgrade-lanes: An upgraded gateway was called old

**Found by** `this_build_opens_what_every_release_wrote`, on four cores.

**How it showed.** `upgrade finish` was refused for a gateway that ran the new release.

**Cause.** The gateway had restarted with fewer lanes. A lane of its earlier run still held a volume, and was judged by the version that it had last shown.

**Fix.** The lane that booted last speaks for its gateway. The first try went by the lanes that are up, and failed in the same way, since a new leader takes every lane for up during its first lease.

**Test.** That test under `taskset -c 0-3`. CI runs it on all cores, and so does not show this.
