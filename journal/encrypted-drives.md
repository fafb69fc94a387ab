# Encrypted drives

**The problem.** A tenant's text could be found on a drive with `grep`. A node could run on a mapping that an operator had opened by hand, but that took `--force`, since a fresh mapping reads as noise.
And once locked, such a drive was just "foreign data", which the next `--force` would erase.

| option | outcome |
| --- | --- |
| Encrypt in the store | Not built. It would be our own mode of a cipher, with keys and their rotation to design, and no tool could inspect it. |
| A key for each volume, kept by the monitors | Ruled out. A restore of the monitors would lose every key that was drawn after its backup. |
| Leave the unlocking to `/etc/crypttab` | Not built. It cannot run a command for the key under systemd, and a drive that is put back would need a second step. |
| **LUKS2 through `cryptsetup`, unlocked as the node starts** | Built. The unit's first step already runs as root, so the node's own user never sees the key. |

## A locked drive says whose it is

The header's label is `ballast-CLUSTER-NODE`. It is in the clear, in both copies of the header, so the one check that guards every format reads it before anything else, with no key and no `cryptsetup`.
A locked drive of this cluster is refused even under `--force`, until its node has been removed, just as a plain one is. A list of UUIDs in the nodes' files would not have done: the drive may be in another machine.

The label is also the mapping's name, and a node reports that path. So `tree` knows which drives are encrypted with no change to a message or to the monitors' state.

A node whose drive has no such header does not start. It never formats a new header by itself, and never falls back to plain text. So a replaced drive joins as a new node.

## What was easy to get wrong

- **Old plain text outlives `luksFormat`.** A cluster is encrypted by joining its drained drives again, and the new store writes only where it needs to. So `--force` first zeroes the whole drive. The test plants text near the drive's end for that.
- **A join that is cut short must not format twice.** The node's file is written last, but may also have been lost long after. So a drive that already has this node's label is only unlocked, and the store inside is vetted as any other.
- **A command may print another key each time.** It is run twice before the token is spent.
- **A mapping outlives a drive that is pulled.** A start checks that it lies on the drive, and otherwise makes it again.
- **The key's derivation is cheap on purpose.** Argon2's default takes up to 1 GiB and 2 s for each drive, and adds nothing to 32 random bytes.

## The test

`guests/encrypted.rs` joins a node in a guest to a cluster outside it, and has it hold a copy of every group. The guest reboots, and later loses power amid writes. Each time the node returns without formatting, and at the end a scrub finds no difference.
In between, a missing key, a wrong key, three joins under another name and an early `node erase` are all refused, and the drive's checksum is unchanged. The tenant's text is found on a plain node and inside the mapping, and not on the drive.
The cut loses what the guest's kernel held, but not the host's cache. The drive is also pulled and put back, unlocked as the unit's first step does it, and at last joined again in a crew. systemd and udev themselves have not been run with an encrypted drive.

## What it costs

`bench/encryption` counts a guest's instructions for each request from fio to a drive in memory, under Linux 6.12 with AES-NI and no wider instructions. It was run once, and its counts do not depend on how busy the machine is.

| instructions for each | 4 KiB read | 4 KiB write | 1 MiB write |
| --- | --- | --- | --- |
| plain | 5,954 | 6,440 | 395,635 |
| sectors of 512 bytes | 33,055 | 35,061 | 4,469,226 |
| sectors of 4,096 bytes | 27,598 | 29,671 | 3,115,750 |
| the same, through the kernel's queues, as `cryptsetup` has it by default | 35,070 | 48,335 | 3,168,327 |

The cipher alone ran at 2.5, 2.6 and 3.8 GB/s on one core of a busy machine with the small sectors, and at 3.9, 4.7 and 5.3 GB/s with the large. That is 0.8 to 1.6 µs for a block.

- **The queues are bypassed,** which saves 39% of a small write. The cipher then runs on the node's own thread for a write, so a crew has less of its thread left.
- **The sector is the drive's own.** Large ones would save a further 15%, but the store would then pad every journal write to 4 KiB on a drive that does not need it.

**What was not measured** is a cluster's latency or peak on encrypted drives. That needs a device mapper, and so a guest, and KVM could not boot one on the machine at hand. An emulated processor's times would say nothing about AES.
