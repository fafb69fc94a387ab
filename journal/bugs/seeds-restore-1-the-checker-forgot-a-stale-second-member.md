# seeds-restore-1: the checker did not know of a restore's stale second member

**How it showed.** Seed 72500000042 failed with "an acting member lacks an acknowledged write", at the first map after a restore of the monitors.

**Cause.** The group was on two members, and one of them had had three writes misdirected. The restore found one complete copy, and gave it a second member that is marked stale, as it is meant to.
That node has no copy and answers nothing until it has caught up. The checker excused only nodes whose own disks had been damaged. No earlier seed had restored a group in that state.

**Fix,** in the checker. If a group has one undamaged member at a restore, and that is still a member, the others are held to the invariant once they take themselves for witnesses, as a damaged node is. The survivor is checked as before, and the excuse ends with the round.
The seed then passes, with every answer right. The excuse at first also held as a write was acknowledged, so a write on the survivor alone would have passed. It now holds only as a map changes.

**Also seen once,** on a crowded machine: `guards/a-user-from-0.3-loses-its-disk.py` found no user served after its upgrades. It passed in its next run, and that has not been traced.
