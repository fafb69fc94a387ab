# A driver for Kubernetes, and what the API lacked for it

**The problem.** A third of Ceph's surveyed users run Kubernetes, and Ballast had no driver. A program could tell the API's refusals apart only by their words, could list only everything,
and needed an admin's credential to take a snapshot. The options below were weighed on paper, unless a figure or a test says otherwise.

## The API

| for codes | verdict |
| --- | --- |
| A variant of the monitors' `Error` for each kind | The right home. But answers are stored, so each of them needs a gate for format 9, and the words must stay for that format anyway. |
| **Read the kind from the beginning of the refusal, in the API** | Chosen. It is one function, which looks only where no user's text can be. A test provokes each code on a real cluster, and fails if the words drift. |

When format 9 is frozen, the variants should replace it. Pages begin after a name, and the answer is still a bare list, so no old script changes. A monitor of 0.4 ignores a filter that it does not know,
and `volume list --prefix` would have listed everything for a script to delete. So the command first asks something that 0.4 refuses.

Found on the way: revoking by the role `backup` did not wait for format 10, though 0.4 applies that order differently after a restore. It now waits.

## The build

`tonic`'s own server and router turn on features of `hyper-util` and `axum`, and so would have rebuilt every daemon. Without them it adds eight crates and changes no other's features, and the routing is one `match`.
The messages are written by hand, with only the fields that are used, so there is no `protoc`. Since the tests share those types, a wrong number would pass them. So all 108 fields, and the methods' names,
were compared once with the descriptor inside kubelet 1.34.3, and none differed.

**A wrong guess:** that kubelet could simply register the driver. It sends the socket's path, escaped, as HTTP's authority, and `h2` resets the stream. An escape is allowed in a user's name, so the socket's name has an `@`.
The usual registrar is a sidecar that no package has. With this there is one container on each node, and the whole of it is tested.

## Formatting

Other drivers ask `blkid`, and format whatever it does not recognise. Ours reads the first and the last MiB, and formats only zeroes. That alone would strand a volume whose `mkfs` was cut short.

| option | verdict |
| --- | --- |
| A note on the node | It is lost with the node, and a stale one would format live data. |
| A mark on the device, and then `mkfs` | Both programs wipe the start, and `mkfs.xfs` the end too. |
| **Make it in memory, and copy it behind a mark in the first block** | Chosen. Ballast writes that block atomically. ext4 takes 0.6 MiB for 1 GiB, 16 MiB for 1 TiB and 232 MiB for 16 TiB. xfs takes its log, so that is held to 256 MiB. |

## A node that was given up

Kubernetes unpublishes the volume, which is a `detach`, and only then publishes it elsewhere. So nothing is ever forced, and a driver's credential cannot force.
Linux 6.1 then retries the dead name for ever, and the old pod cannot be killed.

| to free it | verdict |
| --- | --- |
| Ask the monitors | Every node would need a credential. |
| Connect a second time, and look at the answer | If the attachment stands, that displaces the kernel's own controller. |
| Discovery | It says that a name is missing, and not that it has ended. |
| A limit on reconnecting | A long outage would fail pods that could have waited. |
| **Read the refusal in the kernel's log** | Chosen. It is the answer on which 6.12 gives up by itself. If its words change, the node needs a reboot, as before. |

## Snapshots

Kubernetes expects a snapshot to outlive its volume, and Ballast deletes both. A clone for each snapshot would use up the sixteen levels twice as fast. Renaming the volume would give each snapshot two names.
The specification allows a refusal, and Kubernetes repeats the deletion until it works, so that is what is done. A user who restores from a restored volume adds a level each time, and cannot flatten, so the driver does at the limit.

With two controllers given the same calls, one deleted a clone's passing snapshot under the other, which answered `NOT_FOUND`. Kubernetes takes that as final, and would have forgotten a volume that existed. It is now `UNAVAILABLE`.

## Where the time goes

These are from a development build, on four cores of a crowded machine.

| | measured | what it waits for |
| --- | --- | --- |
| 1,001 claims with limits, 100 at once, by direct calls | 7.3 to 11.7 s in four runs, against a target of 60 | Two of the cores were busy. Each claim takes two questions and two orders, on six connections of TLS, which is the next thing to save |
| from the taint to a pod's first commits on the other node | 59 to 69 s in three runs | About 25 s for Kubernetes to give the node up, 2 s to detach and attach, 18 s until kubelet starts the container, and the rest for PostgreSQL, all in emulated guests |

Kubernetes' provisioner and its API server were not in the first figure.

## What is left

- Nobody else has read it against the specification, and no sidecar has called it.
- A publish that fails for want of a quorum may take effect after the unpublish that follows. The volume then stays attached to a node that never learnt its name, until an operator detaches it.
- Two controllers do not share their turns. If one deletes a volume while the other takes its snapshot, the snapshot goes too. Kubernetes' finalizer on the claim is what prevents that.
- A claim that is repeated after its clone has been flattened is told that the name is another's.
- A privileged pod, or root in one with the node's network, can connect to any attachment of its own node.
- The test under kubelet takes 220 s, and has seen no reboot of a node.
- There are no snapshots of groups, no topology and no second writer.
