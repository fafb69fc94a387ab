# What a restore cannot know takes its strictest value

**The problem.** A restore took whatever the nodes had not heard of to be unchanged. That gave back rights that had been taken away: [rescue-4](bugs/rescue-4-a-restore-let-a-replaced-vm-in.md), [rescue-7](bugs/rescue-7-a-restore-undid-unshare.md),
[rescue-15](bugs/rescue-15-a-restore-revived-a-refused-target.md), [leads-12](bugs/leads-12-a-lost-volumes-vm-wrote-to-its-namesake.md) and [guards-15](bugs/guards-15-a-restore-undid-revocations.md). We went through all that an order can take away.

| what | the nodes keep | after a restore | what lifts a needless refusal |
| --- | --- | --- | --- |
| sharing | each change | as it was | |
| a grant | that it was narrowed, and a hash of its first gateway | that gateway alone, or none | `volume grant` |
| an NVMe host | a hash of each that was disallowed | disallowed | `volume allow-host` |
| a credential | each revocation and reinstatement | as it was | |
| a new name | its hash and its volume | doubted when that volume gets it back, and barred if another does | `volume forget-guests NAME` |
| a doubt that became a bar | hashes of the name and of the writer's gateway | barred to every other gateway | `volume forget-guests NAME` |
| a target's role | nothing | suspended and doubted | `volume confirm`, `attach --force` |
| join tokens | each withdrawal | withdrawn, or else with the uses of the backup, since a backup of 0.2 must restore whole | a new token |
| `trust-disks` | nothing | off | `config set` |

**Options that were not built.**

- *Note every rewrite from the review that follows each command.* That needs a copy of each touched volume from before the command, on the path of every open. Sharing, grants and hosts change in one function, and revocations in another, so each compares there. The four calls of `note_attachment` stay, since format 8 needs them.
- *List each target's role.* Suspending them all needs no format, and no migration outlasts a restore.
- *Doubt every name that is made after a restore.* That would cost a `forget-guests` for every later volume that moves by its bare name, for ever. It is kept only for when the names are not all listed: an order made more than 64, the nodes have forgotten some, or the backup is of format 8. `volume forget-guests '*'` ends it.
- *List all 10,000 names of a batch of clones.* They would push out every change to an attachment, and so suspend them all.

**A wrong guess.** At first a second restore barred the writer's own gateway too. The scenario `restore`, which restores one backup three times under load, then lost its running guests.
That scenario also reuses the names of lost volumes, and now runs `forget-guests` for those first.

Six of the seven new tests fail on a state in format 8, whose rules are unchanged. The seventh is of targets, and needs no format.
