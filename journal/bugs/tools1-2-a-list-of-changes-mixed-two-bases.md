# tools1-2: a list of changes mixed two bases

**Found by** an independent check of the operator's tools at 62589170.

**How it showed.** The older snapshot was deleted and taken again during a diff of several pages. `ballast:changed:` then left out 288 of 400 changes, with no error.

**Cause.** Each page looks its snapshots up by name, and nothing held the older one.

**Fix.** A gateway holds it open while it asks. The command line may have no gateway, so it compares both snapshots' numbers before and after. Numbers in each question would be simpler, but monitors of 0.3 would refuse those. Both ways also refuse the private name `-` as a base, which left out all of a clone's parent.

**Test.** `known_issues/rescue/an-increment-mixes-two-bases.py`, for both ways, which failed at 62589170.

**Cost.** Opening `ballast:changed:` takes two more entries of the monitors' log.
