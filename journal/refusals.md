# Refuse what cannot be told apart

## The problem

Release 0.4 listed about twenty ways to lose data. Most pages ended alike: the gateway sees just what it would in a rightful case. Each earlier fix had inferred one more thing from a process, an address or a file's time, and the code that decides who may write had doubled.

The wrong guess was that the rightful case had to be served by default. It has a safe form, which is an attachment or a confirmation. So a writer now presents a token, or is the one client that nothing else could be mistaken for, or is refused.

## Bare names from other machines

| option | outcome |
| --- | --- |
| Refuse the name altogether | Not built. Backups and `qemu-img info` would need attachments, and they harm nobody. |
| Take writes and fail them | Not built. A guest would boot, and then get I/O errors. |
| **Offer the export read-only, and fail any write that comes all the same** | Chosen. NBD and NVMe have no place for a reason there, so the gateway's log names the setting. |
| A setting of the cluster | Not built. Who can reach a gateway is already in that gateway's file. |

`behind-proxy` changes nothing here. The address decides, so a tunnel that ends on loopback still writes.

A guest that runs during the upgrade must keep its disk, also when it reconnects. The refusal begins at `upgrade finish`, and until then the gateway notes each such client in shared memory, whether it connects or comes through a reload.
The register of clients would have outlived a reboot, but it lists readers too, and they would have become writers by connecting twice.
So two guests still need the setting: one whose gateway's machine reboots, and one that stays disconnected from the gateway's restart until `finish`. `a-remote-client-from-0.4-keeps-writing.py` tests the others.

## Clients that cannot be seen

A gateway in a PID namespace of its own cannot read its clients' arguments, and before Linux 6.9 cannot even tell them apart. They get the same rule and the same setting.
A vhost front end is refused instead, since it may have been told its disk's features before the volume opens.

An NBD port on loopback was left out at first, since the packaged gateway sees no other user's process there, and scripts run `qemu-img` and fio. But a joined gateway has no such port unless an operator adds one, and that left four bugs open.
So the rule covers it too, with a setting of its own, `trust-loopback`. `ballast up` sets that for its trials, and still trusts no other machine. An NVMe host on loopback is known by its name.

## What it did not remove

We hoped to delete what the refusals made needless. But each has a setting that allows the old use, and release 0.4's guests go on until they end. Both need the old guards, so those stay.
So the change added about six lines for each that it removed, tests and pages included.

We looked again once loopback was covered too, and the four folders that decide who may write still had about 10,100 lines. Each candidate has a user.

| candidate | who still needs it |
| --- | --- |
| the search for a TCP client's process | It is now what lets a visible client on loopback write at all. |
| closing an older connection, and the probe of a dead client | Tokens rely on both, since a VM and its restarted self have one token. |
| knowing a client by its address or its control group | The two settings, and guests from 0.4 until their machines reboot. Without it those would lose data that 0.4 kept. |
| bars and their proofs | Every bare name on a Unix socket. |

Only refusing every bare writer would free that code, and scripts and the manual's first steps write bare names.

## What is left

| bug | the refusal | why it was not built |
| --- | --- | --- |
| k-60, a failed migration's source is detached first | Let that detach free no target without `volume confirm`. | The orders are those of a completed migration, so every script that migrates with `attach --migrating` and `detach` would leave its guest waiting. It needs a release that may break those. |
| k-60, an old image with a new time | Know an image by its content. | libvirt shows a hook neither the name nor the bytes of what it saves, [as a trial found](saved-images.md#the-options). |
| core5-1 | Let the returning copy vote. | [It could outvote the right copy](bugs/core5-1-a-catch-up-leaves-a-dispute-unsettled.md). |
| X8, with two faults or a cached clone | Give nodes a lease, or confirm every read. | [Every takeover or every read would wait](bugs/X8-a-slow-clock-outlasts-a-lease.md). |
