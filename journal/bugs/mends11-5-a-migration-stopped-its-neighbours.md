# mends11-5: a migration stopped its neighbours' writes

**Found by** an independent attempt on the fix of [fronts2-11](fronts2-11-a-stranded-sharer-wrote.md), which caused it.

**How it showed.** A sharer that started on a slow migration's target, or migrated there, could not write until that migration had ended.

**Cause.** All of a gateway's clients wait at one door.

**Fix.** That door opens for a domain that rightly runs there, unless the target has already tried to write.

**Test.** `leads/a-migration-stops-its-neighbours-writes.py`, which failed in that attempt.

**Cost.** A stranded target that first writes after such a neighbour has come is not held.
