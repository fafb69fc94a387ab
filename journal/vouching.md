# Vouching: monitors give nothing out until nodes have confirmed their history

**The problem.** Monitors that have all gone back are stopped by the first node that shows a later signature. Storage hosts boot last, so old monitors often ran for seconds before that.
They gave out volume numbers, incarnations, grants and backups meanwhile, and each of those outlived the stop: [rescue-1](bugs/rescue-1-a-restore-from-a-fork.md), [rescue-2](bugs/rescue-2-a-gateway-kept-a-forgotten-history.md),
[rescue-9](bugs/rescue-9-a-fork-replaced-the-true-backup.md). [leads-17](bugs/leads-17-one-blank-node-made-fresh-monitors-sure.md) is the same mistake for monitors with no state at all.

| option | verdict |
| --- | --- |
| Wait longer than 3 s for the nodes. | Not built. A timer would allow what only evidence may. |
| Put the history's name in every renewal, pass and inventory. | Not built. It needs a new format, and mends each use apart. |
| Hold back only a leader that was elected on unproved disks. | Not built. The next election forgets that, which the simulator's test now plays. |
| Let one node vouch. | Not built. A node that was down when the monitors were imaged is as old as they are. |
| Count only nodes that have booted and are sound members. | Not built. It would also keep blank disks from vouching, but gateways could then not show their proofs while a lone survivor feeds the others. |
| **Every new leader waits for signatures from two failure domains.** | Chosen. All seven scripts of those bugs and of rescue-3 pass, as do their controls. |

`leader/vouching.rs` took the place of `leader/unjoined.rs`. It changes no message and no stored byte, so it works before `upgrade finish`.
The wait of 3 s after an unproved election stays, since it is all that guards the orders that must go on without nodes.

**A restore compares rewrites, and no longer epochs.** The plain difference of the two lists was wrong in two ways. A node that has long been down holds rewrites that the backup has since forgotten.
And a node that an earlier restore went on without may hold a rollback which that restore gave up, and which would now destroy weeks of writes. `Rewrites::lacked_by` leaves both out.

**A wrong guess.** We expected no existing test to mind. One expected a gateway to go on serving with a map of a history that had been given up, and now restarts it.
In another, `replaced_vms_that_keep_trying_never_write_whatever_fails`, the shifted timing of an election exposed a mistake of the checker. A migration's target began to open at 2.60 s, its source hung up with two writes in flight at 3.00 s,
and the target's answer arrived at 3.31 s. The checker expected those writes to be fenced from the target, which no protocol can do, since the answer may be delayed for any time. Shared volumes were already judged from the moment of asking, and that case now is too.

**Cost.** After an election, opening a volume waits until two nodes have checked in, and for one more try of 100 ms if it came first. That was not measured apart. With fewer nodes up, commands about volumes and ordinary backups are refused after 3 s.

## Nodes that are blank, or as old

Two such nodes still [vouched for a fork](bugs/vouching-1-blank-or-old-nodes-vouched.md). Monitors can have gone back only if their disks are unproved, so only then need a leader ask for more.

| option | verdict |
| --- | --- |
| Have every new leader wait for all but one domain. | Not built. Two deaths and an election would stop every open. |
| Wait for every node, or for all but one domain if the others' disks are proved. | Built, and it failed five stories. A lone member that had been rebooted in good order no longer served reads, and nodes that had kept running waited for three that had not. |
| **Wait for all but one domain, or for two whose disks are proved and which the state has as up.** | Chosen. Those stories pass unchanged. |

A node that has been rebuilt elsewhere is not waited for, so no rebuild may begin meanwhile: that would let a timer end the wait.

## What cannot be told

Take a cluster that is shut down in good order, and of which only two domains start again. P42 promises that it serves. Now let the whole cluster run on in between, and put those two and the monitors back to their images.
Every process that is up has the same bits in both stories. The same holds for a power cut after which one domain stays away, though there the groups that it shared wait for it, so only commands can be stale.
Monitors that are founded afresh among blank nodes are likewise a new cluster in every bit. The old nodes keep their disks closed to those, so no data is harmed.
