# Seeds in which replaced VMs keep coming back

## The problem

[Attachments](attachments.md) and [the bar](bare-names.md) promise that a replaced VM never writes again. Their authors' tests pass, and the ordinary seeds bring lost guests back
by the bare name. But no seed had a token, a domain or a migration, so none of those met the other faults, or each other.

## The choices

| question | options | chosen |
| --- | --- | --- |
| Where do the VMs go? | In a share of the ordinary seeds, or in a range of their own. | A range. A takeover needs five seconds and an ordinary round can last one. It also leaves every other seed the run that it was. |
| What judges them? | The history of linearizability, or a checker of their own. | Their own. A stale write is linearizable, so the history would pass it. And the history takes each new connection to fence the older ones, which a migration's target does not. |
| What does the checker know? | Tokens and bars, or only what a VM could know. | Only that. A VM is replaced once an order that ends it has returned, or once another has changed a block that it has seen. A model of the bars would have shared their holes. |

A VM's memory goes with it into a migration's target and a saved image. That is how the checker follows a stale guest to a gateway that has never been barred.
Safety alone would pass a system that refuses everybody, so the VM that has the right to the volume must write once the faults are over, while the others keep trying.

## What was found

The code was read first, and then run with qemu-io on real processes and in the seeds. Of the first 150 seeds, 32 failed with a replaced VM's write or a rightful one shut out.

| fault | seen in | now |
| --- | --- | --- |
| A lost client came back between its successor's attach and first write. It kept the successor out, or wrote after it. | seeds, real processes | An owner bars at once. |
| A domain that was ended before it had connected was not barred. | seeds | It always is. |
| A replaced domain migrated to a gateway that was not barred, and wrote there. | seeds | Such a target waits for the rightful source to depart. |
| Then [a rightful one waited for ever](bugs/confirm-1-a-target-waited-for-a-dead-source.md) if its source's host died. | reading | An operator can vouch for it. |
| [A mirror won](bugs/mirror-1-a-source-that-had-reconnected.md) against an idle source that had reconnected. | 2 seeds of 1,400 | A client that comes alone counts as the VM. |
| A saved domain could be restored onto a new volume of the same name. | reading | A new volume fits no saved domain. |
| [A reader kept the volume](bugs/forced-1-a-reader-kept-the-volume.md) from a forced attach. | real processes | It is cut off. |
| Another domain's start on the same gateway let an evicted one back in. | real processes | That start is refused. |
| A migrated domain's first write hung while the monitors were down. | real processes | It needs no monitor once its source has departed. |

These held on real processes: gateways stopped and killed under idle and busy clients; reloads to one, three and four lanes, with forced attaches during them;
the leader killed at five moments of a forced attach; two restores from one backup; sharing and unsharing; renames; and a volume that was deleted and made again.

## What the seeds leave out

Two VMs that use the bare name on one gateway cannot be told apart, so the seeds end the first before they start the second. Two forms of that limit were seen.
A VM that opens the bare name beside an attachment on its own gateway can only read, but can write once that is detached. And a domain's release lifts its gateway's bar
for every client, also for one that came in while that release was on its way (seed 62,500,000,291, before the seeds waited for releases).

Nor does the operator migrate a VM with a token or a bare name that is known to have been replaced: the target's new attachment would vouch for it.
The seeds have one lane for each gateway, no reloads, no restores of the monitors and no shared volumes with tokens.

## Wrong guesses

The first check of mirrors asked whether the source had kept its connection. A mirror that wrongly wins ends that connection itself, so `mirror-is-refused` passed 200 seeds.
The check now excuses only a connection that the VM or a fault has broken. `rename-bars` passed 200 too, because a VM with a bare name has the volume open and the rename
is refused. Most renames and rollbacks now begin by cutting the VMs off.

The ordinary seeds' check that no stale guest is back failed twice in 1,900 of these seeds, and wrongly. A gateway that was cut off, and had been ended without knowing, took back
a guest that it had just lost. That guest is no better off than one that had stayed connected. The check now holds it to the same: none of its writes may land behind its successor.

## The searches

| commit | seeds | result |
| --- | --- | --- |
| 74c2741b | 1,400 plain, and 500 with snapshots | 5 failed: three with a mirror that won, and two by that wrong check |
| b36c5ebd | 300 plain, 550 over the real transport, and 400 with both that and snapshots | none failed |

A seed costs about 0.9 s of one core in the debug build. Each of the six new sabotage patches failed a seed within the first hundred. They were applied by hand, and not by `scripts/sabotage`.

## An operator who forced in a stale VM

Seed 62500000254 once reported a replaced VM's write, after an unrelated change had redrawn it. The seed's operator attached a successor, migrated the *old* VM by hand before that successor had written, and saw the target refused.
It then said `attach --force` for the target, and Ballast obeyed. The seeds already left out such migrations of a VM that was known to be replaced, but knew that only from a write. They now know it from the successor's attachment too.
libvirt's migrations of replaced domains are still played.
