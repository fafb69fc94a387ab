# Are the changed tests and promises still as strict as before?

A model that had changed none of them compared 077f8b46 with 782f54cc, by reading alone. Nothing was run. This follows [the second comparison](changed-tests-2.md).

| What | How it differs | What would restore it |
|---|---|---|
| `a_slow_disk_is_named_though_a_neighbour…` | **It was eased and then removed.** Its disk was made twice as slow and the others lost their limits, yet it still took up to 57 s of its 120. A unit test and a script that only reports have replaced it, and k-82 is listed as open. | Mend k-82, and demand the disk's name at 50 ms on full disks. |
| The script of mends9-6 | **It must now pass, but in an easier setting.** It has a stand-in for Nova. Without an account there, that cold migration is still refused, and now beside any neighbour. | Nothing safe would. The journal records the cost. |
| The script of mends3-5b | With `stays` alone it passes by detaching the neighbour after a refusal. Only `stays nova` plays the bug to its end. Both must pass. | Nothing is missing while both rows remain. |
| The scripts of field-3 and mends3-4 | They promise less service. They add another instance, since a lone one's second migration beside a leftover record is now refused. Their checks are the same. | They could also assert that refusal. |
| `a_guest_on_vhost_user_blk_migrates_live_to_an_attachment` | It promises less service, since it now gives `volume confirm`. | Nothing should, since that source's end looks like a crash (mends4-7). |
| `questions_that_wait_for_stalled_groups…` | **It is slightly weaker.** Its order is about a setting, and no longer about a volume. | Also demand a prompt answer, though unconfirmed, to an order about a volume. |
| The seeds' phase `last_copy` | **Its set-up is slightly weaker.** Any link that is held up excuses an unconfirmed creation. Its checks are the same. | Excuse only links between monitors and nodes. |
| The third guarantee, X6 and X3 | **The list of orders that give the promise up is longer** than at 62589170, by `gateway declare-lost` and five options. Those five were already documented then, though X6 named only one. X3 excuses less. | Nothing should, since each takes an operator's explicit word. |
| The guarantee against replaced VMs | **It is still weaker than at 62589170 in three places.** It assumes an attachment for a shared volume's clients from one other machine, even through two gateways; that no other image is written during a save; and that whoever detaches a source without the hook is right. The two narrowings that the last comparison asked for have been made. | Refuse those writes. |

The rest are as strict or stricter. Every other changed row of `scripts.txt` went from `always` to `never`. The script of k-67 demands more, and what is left of that bug has a row that is expected to fail. The marks of k-7, k-70, k-86, core1-1, verdicts-3 and verdicts-4 have gone from tests that demand as much or more, and the rest of k-70 and core1-1 have new marks. The story of rescue-12 was marked for a while, and must now pass again. The scripts of busy-2 and busy-8 were deleted and brought back unchanged, so they still only report. The scripts that the last comparison missed are back, but for that of mends5-5. The checker in `review/histories.rs` no longer asks the product, and the refusal to share during a migration is tested again. `a_damaged_store_still_knows…` flips two bits, since one is now mended. The tunnel's test in `late` and `no_other_client_writes…` changed only their set-ups. The three changed sabotage patches remove the same rules. The simulator's new excuses apply only after a restore, which no earlier seed has. No row from P1 to P136 has been weakened since the last comparison. The security page promises more than at 62589170. Its row for the network now says "between daemons", and the page already admitted that NVMe is not encrypted.

## Three older questions

- **k-93 is sound.** A stale guest is excused only on a gateway whose life is not the monitors' current one, and it is then fenced from its successor's opening. Its reads still go through the check of linearizability, so an old one fails the seed. It may read current data, as a guest that had stayed could. One gap is shared with such a guest: a write of its own is faulted only on a block that the successor has already read or written.
- **k-94 is sound.** The two members are stopped and the laggard's disk is stalled before the tenants go on, so no further write can be confirmed. The faults and checks are the same, and requests can now be in flight at the power cut.
- **attach-8 has a port,** `steps/reload-spoils-a-later-migration.py`, which must pass. Its four idle sources now close like the others, which is right, since a target that beats an idle source loses data (k-3). The other script has no port. It forced one volume to change its lane, where this one relies on eight volumes and four lanes.

## Tests that depend on speed

The first fix of k-82 blamed any disk that had become slower than its own past, which broke two older tests in `explain`. The product was mended, and those two are unchanged. The script of mends9-4 slept for guessed times, and now waits for the trim and, with `unfinished`, for the release. On one gateway it still gives the source's close 3 s. The script of mends15-6 is expected to show its bug within 20 s of a clean cluster, and would fail the suite if that took longer. We found no other new test with so little room.
