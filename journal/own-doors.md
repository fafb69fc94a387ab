# Each client of a shared volume has a door of its own

## The problem

All of a gateway's clients of a bare name came by one door, so no write could wait unless all did. Rules grew around that: hold a target only if its gateway has no client, spare a neighbour until the target has tried to write, replace the lost only if all clients are new, and doubt a departure if anybody was replaced there. They lost data in [k-7](bugs/k-7-no-bar-on-a-shared-volume.md) and [fronts2-11](bugs/fronts2-11-a-stranded-sharer-wrote.md), and stopped a rightful guest in [mends13-2](bugs/mends13-2-a-lost-reader-stops-a-migrated-sharer.md).

## The choice

| option | outcome |
| --- | --- |
| Shut the one door for every arrival | Not built. A running neighbour would stop for the whole migration. |
| Give each sharing domain an attachment | Not built. A bare name cannot say which of two it means, and it does nothing for clients that are no domains. |
| **A second door for each origin, which a grant lists only while it is shut** | Built. All four rules are gone. |

A door is shut for a newcomer whose write would replace lost clients, and for a domain that has arrived before its source has departed.

The monitors must know which client a domain is. Its gateway tells them before it serves that client. It goes by QEMU's `-uuid` if it can see that, and otherwise names every domain that is starting with the volume. A domain of which no client is known counts as replaced if any client on its gateway is.

## What it costs

- A domain's connection to a shared volume takes one more command of the monitors. That was not timed.
- Every arrival now waits, so one from a hypervisor with no hook needs `volume confirm`, as it does on a private volume.
- A neighbour that has the target's origin waits with it, as behind a proxy. So does a tool that connects while the target starts.
