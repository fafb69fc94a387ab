# mends3-5: a neighbour's leftover record defeats an evacuation

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

Lost data; the same faults; N31; 0.3 has it too. The neighbour has migrated away, but its record still counts as a user,
and the evacuated instance's old host overwrites its successor (2 of 2). Refuse the detach if every instance that stays has a newer record elsewhere. `field/a-neighbours-leftover-record-defeats-an-evacuation.py`
