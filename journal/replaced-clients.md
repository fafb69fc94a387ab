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
| **There, only a gateway whose clients are all newcomers does** | Chosen at first. It missed a successor beside an older peer, so [each client now has its own door](own-doors.md). |
| Raise the revision when a lost client returns | Rejected. A vhost guest whose keeper was killed is vouched for by that revision. |

## Clients on TCP

We first believed that nothing tells one TCP client from another, since they send the same bytes. But the kernel knows more than the bytes.

| option | outcome |
| --- | --- |
| Refuse every bare name on TCP after a loss | Not built. No guest would outlive a restart of its gateway, against P116. |
| Admit one writer for each lost connection | Not built. The old client can still take that place, and every later boot would need `forget-guests`. |
| `/proc/net/tcp` | Not built. It lists every socket, and lacks the control group. |
| **Know a client by its address, or on loopback by its user, control group and process** | Built, in `peer.rs`. `sock_diag` gives the first two to any user, so the packaged gateway has them. The process is seen only by root or the same user. Its one request is written by hand, to spare the gateway a netlink library. |

Such a *peer* may be a tunnel or a machine with several clients. So its return does not undo its loss, as a process's on a Unix socket does: a process's loss becomes anonymous and still bars the gateway, and any other stays. Our first version made them all anonymous, which was [mends11-3](bugs/mends11-3-a-look-from-its-machine.md). Nothing is admitted that was refused before.

For [guests-8b](bugs/guests-8b-a-proxy-hides-a-death.md) we built two defaults that refuse.

| an older connection on loopback is closed when it overwrites | outcome |
| --- | --- |
| any newer one's bytes ([the patch](patches/every-tcp-connection-yields.patch), for a4c1ec84) | `qemu-img convert` and nbdcopy worked. Three of four fio jobs on one volume died with `ENOTCONN`, and two of three fault scenarios failed on a broken connection. That is P29 gone, so it was not kept. |
| **those of a newer one from another user, control group or machine** | Kept. fio's jobs share all three, and a tunnel's daemon seldom shares them with a successor. |

## What cannot be mended

In each of these, the gateway sees just what it would in a case that it has promised to serve. Each has a test that is expected to fail, and attachments cover both.

- **k-61: the old client and its successor are one peer.** The gateway restarts, the successor writes, the gateway restarts again, and the old client connects. That is also one guest that outlives two restarts, which P116 serves.
- **guests-8b: both come through one tunnel on loopback.** That is also one program with two connections, which P29 serves.

So it is in three more.

- **X47: a client resends on a connection that was already open,** and its first copy comes later. That is also a program that overwrites through one connection what it wrote through another, which a test demands.
- **X48: a proxy holds a dead sharer's write,** and its successor uses another gateway. That is also a live sharer that overwrites a block, which P30 serves. `behind-proxy` refuses both.
- **X61: an NVMe host is allowed again,** and its old controller reconnects. That sends what a new one does, and the order was given to admit the new one.

After a restore of the monitors, [the gateways' registers](register.md) stand in for what those have forgotten.
