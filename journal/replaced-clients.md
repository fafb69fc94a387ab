# Single clients are refused where a bar will not do

## The problem

A [bar](bare-names.md) shuts out a whole gateway. So none could stand where a rightful client used that gateway too: beside a successor (leads-8), under a domain (leads-7), or on a shared volume (k-7). Meanwhile a process's end lifted bars that should have stood (fronts-1).

## The choice

An identity may refuse a client, and never admits one. The monitors already hear of each origin before it is served, so their answer now names those to refuse. It also brings a fresh grant, since whether a first write must ask depends on who has returned.

| option | outcome |
| --- | --- |
| Refuse every newcomer while a client is lost | Not built. A reader would be refused, and a guest on TCP could never return, against P116. |
| Replace lost clients when another opens the volume | Not built. `qemu-img info` would shut out an idle VM. |
| **Replace them at another's first write** | Chosen. |
| Replace anonymous origins too | Not built. That shuts out all of loopback or all remote clients, and still fails if the successor is one of them. |
| On a shared volume, any write replaces the lost | Not built. Each restart of a gateway would end its guests while their peers write. |
| **There, only a gateway whose clients are all newcomers does** | Chosen. A successor beside an older peer on one gateway is missed. |
| Raise the revision when a lost client returns | Rejected. A vhost guest whose keeper was killed is vouched for by that revision. |

## What cannot be mended

On TCP, a lost client and a new one send the same bytes from the same place. P116 promises to serve the first while the volume is unchanged, so the second is served, and may write. When the first then connects, it is exactly the second reconnecting, which must be served.
Only refusing every bare name on TCP after each restart of a gateway would be safe, and then no such guest would survive one. A forking proxy or a client that forks defeats a process's identity in the same way. Attachments cover all of these.

guests-8b is the same within one life of a gateway. The peer's process does not help there, since one tunnel carries both clients. The only refusal is to close any older connection on loopback that overwrites a newer one's bytes, which P29 promises not to do. It was not built.

After a restore of the monitors, [the gateways' registers](register.md) stand in for what those have forgotten.
