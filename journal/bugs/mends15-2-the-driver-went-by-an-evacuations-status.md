# mends15-2, mends15-3: the driver went by an evacuation's status

**Found by** [an attempt to break the fix of mends3-5b](../checks/mends15.md).

**How it showed.** An evacuated instance could still write beside its neighbour if its old attachment was deleted only after the evacuation had ended or failed. An old evacuation that Nova still listed as accepted cut a living host off.

**Cause.** The driver asked Nova whether an evacuation was under way. What matters is whether one has begun since the attachment was made.

**Fix.** It asks that, for every leaving record whose instance has a later one elsewhere. So the end of a live migration away from a neighbour now needs Nova's answer too. This compares Nova's clock with Cinder's, and real Nova has not been run.

**Test.** `field/a-late-deletion-leaves-an-evacuated-instance-writing.py` and `field/an-old-evacuation-cuts-a-living-host-off.py`.
