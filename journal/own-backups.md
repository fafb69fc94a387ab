# The monitors back themselves up

**The problem.** A restore makes good what its backup has missed from lists that the nodes keep: 2,048 changes to attachments, 4,096 other changes, and on small disks only the latest deletions.
The manual asked for a backup each day. With 30,000 VMs those lists overflow within hours, so most restores would have cut running VMs off ([k-81](bugs/k-81-a-restore-ends-a-forgotten-attachment.md)).

| option | outcome |
| --- | --- |
| Size the lists for the fleet | Not built. They are in every map and every checkpoint. One day of 30,000 VMs would add over a megabyte to each, and a busier day would still overflow them. |
| A timer in the package | Not built. No period is short enough for a boot storm, and it would need an admin's credential on disk. |
| Keep the backups on the nodes | Not built. They would outlive every monitor's machine, but a backup holds secrets that no node may have. |
| **Each monitor saves one when a list is a quarter full,** after 512 deletions, and within a minute of any change | Built. The pace follows the need, so an idle cluster makes one at each start and no more. |

A monitor asks for it just as an operator does. So it is made on the planner's thread, and a state that the nodes have not vouched for, or have shown to be outdated, gives none.

Each is a new file. An operator's backup replaces a file only if the present state follows from it, but that rule would stop the backups for good after a restore. The last three are kept, and the first of each of the last three hours that had one.

**What it does not cover.** The files lie in the state directory, which is the only place where the packaged monitor may write. They serve when a majority has lost its state, since one machine is enough, or when the state is damaged.
If every monitor's disk is lost, so are they, and an operator's own copy is still needed.

**Cost.** With 60,000 volumes and three nodes, a backup has 2.9 MiB, and `monitor backup` took 0.06, 0.06 and 0.08 s in a debug build on a busy machine. It was not measured with 1,500 nodes, or beside a boot storm, which can ask for one each second.

**A wrong guess.** The longest wait was ten minutes at first. But one order that makes 10,000 volumes is a single entry in the nodes' list, so a trial that made 60,000 had no backup of any of them.
