# What a revocation covers, and the guard of the quorum

**The problem.** A revocation went by a name or a number, and the monitors kept nothing of where a certificate came from or why it was revoked (guards-5, guards-6, k-70, tools1-3).
Three functions counted the quorum, each with its own blind spot (mons-2, mons-5, rescue-16, quorum-4). All are in [the list](bugs/README.md). The designs that lost were dropped on paper.

## Renewals

A daemon's renewal and a thief's are the same request, so the monitors cannot tell them apart.

| `revoke --serial OLD` | verdict |
| --- | --- |
| leaves the renewals, as in 0.3 | A thief keeps its own. |
| always takes them | A script that runs `renew-daemons` and then revokes the old numbers, as the manual allowed, would cut off the whole cluster. |
| takes them, but is refused if the holder has last shown one of them | Built. The refusal offers the name, or `--keep`. A thief can bring that refusal about, but cannot stop a revocation by name. |

A person's renewal is a credential that it issues under its own name. The caller's own is always spared.

## Tokens

Each token could have recorded its maker, but only from format 9 on. The leader instead adds the existing order that withdraws all tokens to the entry that revokes any admin's certificate.
That works before `upgrade finish`. The cost is that `renew --revoke-old` on an admin's credential ends other admins' tokens too.

## Reinstating

The report proposed to revive the last certificate that had been shown. A thief can show one too, so that was not enough. Format 9 records which were good until the revocation by name, and revives one only if no other is possible.
To record those that were revoked by number would have been as simple, but a restore that forgot it would revive a stolen one. As it is, such a restore makes `reinstate` refuse.

Daemons used to report a certificate only when they changed to it. They now report the one that they start with too. That also puts back on record one that a restore has forgotten.

## The quorum

`leader/quorum.rs` is now the only count. A monitor counts if it votes, its disk does not hang, the certificate that it last showed is good, and its host is not in maintenance.
Orders that can change the count go one to an entry. A refusal first waits up to 6 s if some monitor has a certificate that it has yet to show, since `renew --revoke-old` would otherwise race with that report.

## What is left

- A disk is known to hang only after a second. An order in that second is like one that came just before the fault.
- `monitor ok-to-stop` reserves nothing, so two operators who ask at once can both hear yes.
- After a restore, a certificate that was signed after the backup is on no record until a daemon starts with it. So a revocation by name misses a thief's, and that of a gateway which has not been restarted (k-70).
  A person's is covered, since [it bears a generation](bugs/mends10-2-a-restore-locked-out-a-renewed-person.md). A first try kept a list of names instead, which locked out the innocent and did not outlast a restore.
