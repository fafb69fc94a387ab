# A check of the clients and connectors at d91fd54d

There were six finds, and release 0.3 has them all. Every control passed. The scripts are in `leads/`, and the worst find comes first.

| find | what | breaks | showed | control |
| --- | --- | --- | --- | --- |
| [fronts5-5](../bugs/fronts5-5-a-former-owner-writes-beside-the-next.md) | **Lost data.** A volume's former owner has it plugged back, and writes beside the domain that has it now. | N20, P128 | 3 of 3, over both transports | It never had the volume. |
| [fronts5-1](../bugs/fronts5-1-a-second-domain-took-a-plugged-volume-by-migrating.md) | **Lost data.** A private volume is plugged into two domains. The second migrates, takes it and writes, and the first pauses on an I/O error. | N20, P128 | 3 of 3 | The first had it from its start. |
| [fronts5-3](../bugs/fronts5-3-a-slow-cluster-fails-an-nvme-host.md) | An NVMe host without multipath gets EIO from a cluster that is only slow. | P20, P34 | 3 of 3 with timeouts of 5 s, and 1 of 1 with the default | A limit slows the volume instead, or the host has multipath. |
| [fronts5-6](../bugs/fronts5-6-crashes-in-a-stall-fail-an-nvme-host.md) | Such a host also gets EIO after eight or nine kills of its gateway during one stall. | N29, P34 | 4 of 4, with timeouts of 5 or 10 s | The gateway is stopped in good order. |
| [fronts5-2](../bugs/fronts5-2-a-reboot-loses-a-save.md) | The latest image is refused if the monitors missed the save, and the hypervisor has rebooted. | N23 | 3 of 3 | The monitors stop after the save, or the gateway only restarts. |
| [fronts5-4](../bugs/fronts5-4-a-disk-that-is-plugged-back-spoils-an-image.md) | The latest image is refused if a disk has been unplugged, detached and plugged back. | N23 | 3 of 3 | The domain started without the disk. |

The reboot in fronts5-2 is played by emptying the directory of sockets and changing the boot id.

The first script for fronts5-3 queued 128 MiB with timeouts of 3 s. That failed on fast disks and behind a limit too, presumably because the emulated host could not send so much in time. We replaced it with one that queues 48 MiB.

## What held

- **NVMe.** Five walks on Linux 6.1 and 6.12 made 179 steps, and checked 18,650 writes, zeroings, discards and reads. There was no error and no wrong byte.
  Their hosts used digests, secrets, queues for writing and for polling, and deep queues, with multipath and without.
  The gateway was killed, stopped, paused and reloaded, also while groups were stalled, the monitors were away or the host was frozen. Controllers were reset, and volumes grew.
- With the default timeout, a host without multipath had no error in seven minutes behind a limit, with 384 MiB queued.
- **vhost-user-blk.** Three walks made 56 steps, with rings of 16 to 1,024 entries, a legacy device, and with no indirect descriptors, event index or MSI-X. Guests were paused and reset while their gateway was down or their groups were stalled, and none saw an error or a wrong byte.
- **libvirt.** A guest that checked its reads made nine migrations on each transport: paused, suspended, tunnelled, renamed, persistent and parallel ones among them. It then went through dumps, a snapshot of its memory and a save.
- A volume that was moved from one running domain to another, as libvirt.md says, kept its data. So it did through the next migration or save of its new owner.

## An attempt to break the fixes of fronts5-1 and fronts5-5

- A draft let a former owner take a plugged volume by migrating, and another let it write beside an owner that had arrived by migration. Both were mended.
- A former owner still wrote beside an owner that uses NBD over TCP, in 2 runs of 2 on a draft. A domain that had never had the volume did not. That case is open.
- At a32ad077, four runs on private volumes left the owner's block as it was. In two on shared volumes, both domains wrote on through migrations and a kill of their gateway.
- The first draft had two costs, which were not tried again. Once the second domain had migrated, its target kept the first from migrating or starting. The second's saved image was refused even if the first had ended.

## Leads

- By reading, fronts5-5 also applies to a volume that was shared when it was unplugged, and to a new volume of the same name.
- Cinder's driver was only read. NBD with TLS, post-copy and killed keepers were not tried.
