# What a stale disk can still say

**The problem.** A disk that is damaged, or behind its marker, was set aside, and two unproved disks then settled the log between them. If they had forgotten the last write, it was lost unnoticed,
though the third disk or its host still had a trace of it ([core1-1](bugs/core1-1-a-damaged-member-was-outvoted.md), [core1-2](bugs/core1-2-a-marker-was-not-heeded.md)).

| option | verdict |
| --- | --- |
| Treat a stale member as absent while there is no witness. | Every group of that node would need an operator. Not built. |
| Keep each group's last durable position beside the marker, and stop a group that has no witness if no other copy goes as far. | Built, in the commit "Let a stale disk show that the others have gone back". It noticed every loss in the stories. But in 4 of 2,000 seeds it had a current copy marked stale, for a write that was only in flight. |
| **Keep each group's commit point there.** | Chosen. It is a proof, so it convicts no copy that is current. A primary keeps it before it acknowledges, and a backup up to 0.2 s later. |

We expected the false alarms to need a coincidence of microseconds. They do not: a group that has lost a member gathers entries that the absent one lacks for as long as it stalls.
Such a group has a good copy, and the guarantees promise that it goes on. To call that copy stale leaves an operator to salvage one of three, and perhaps the wrong one.

Two more changes make the most of a damaged disk. Replay goes on past rot in tenants' bytes, which are most of a journal. And without a witness a stale copy's tail may win, so a write that it still holds is taken back, committed or not.

**What it costs.** Each commit takes a look-up and two stores to shared memory, which has not been measured. Format 9 has one more kind of record. In format 8 a node forgets
the reach if it restarts once more before its group has peered.

**What cannot be told.** Take two runs. In one, a write is acknowledged, and all three disks forget it before the one backup whose host stays up has heard of the commit. In the other, the write reaches only that backup's disk, which forgets it,
and the other two are honest. With the gateway's host gone too, every disk and marker is the same in both. So the group must do the same in both, and in the second it is promised to go on.
The same holds for an uncommitted entry whose bytes have rotted, and for rot in a journal's very last batch, which looks like a write that the cut has torn.
