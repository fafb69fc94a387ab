# What a stale disk can still say

**The problem.** A disk that is damaged, or behind its marker, was set aside, and two unproved disks then settled the log between them. If they had forgotten the last write, it was lost unnoticed,
though the third disk or its host still had a trace of it ([core1-1](bugs/core1-1-a-damaged-member-was-outvoted.md), [core1-2](bugs/core1-2-a-marker-was-not-heeded.md)).

| option | verdict |
| --- | --- |
| Treat a stale member as absent while there is no witness. | Every group of that node would need an operator. Not built. |
| Keep each group's commit point beside the marker. | A backup learns of a commit up to 0.2 s late, so the last write would still be lost. The script writes four times, and would have passed for the wrong reason. Not built. |
| Report the last durable position as a commit point. | It would convict a witness of lacking a write that was never acknowledged. Not built. |
| **Report it as an entry that has rotted.** | Built. A report's tail and its list of rotten entries meant nothing for an incomplete copy, so no message has changed. |

An entry that only the stale disk had may have been in flight, and nothing can tell. So the group waits for a salvage unless a witness lacks that entry, or some copy can supply it.
To make that rare, replay goes on past rot in tenants' bytes, which are most of a journal, and the stale copy's own tail may supply the entry.

**What it costs.** Each entry takes a look-up and two stores to shared memory before it is acknowledged, which has not been measured. Format 9 has one more kind of record. In format 8 a node forgets
the reach if it restarts once more before its group has peered. A group that has no witness waits for an operator if a write in flight had reached only a disk that has since lost it.

**What cannot be told.** Rot in a journal's very last batch looks just like a write that the power cut has torn, which happens in most cuts under load. A batch whose header has rotted does not say which groups it wrote.
If the other members have forgotten such a write, no trace of it is left, and that is [own-2](bugs/own-2-a-gateways-evidence.md).
