# An attempt to break the last fixes of sharers, hosts' devices, handshakes and credentials

The runs used a release build of d91fd54d.

## Found

**[mends22-1](../bugs/mends22-1-a-late-departure-freed-a-stranded-sharers-target.md): a late departure frees a stranded sharer's target.** This breaks N24 and N25, and a confirmed write is overwritten.

A failed migration leaves its target running on a shared volume. The source writes and migrates elsewhere, but its departure is reported late, and the domain is destroyed where it has arrived.
The stranded instance then begins to migrate, which is allowed, since only one instance is held. The late departure frees that migration's target, whose write lands.

`leads/a-late-departure-frees-a-stranded-sharers-target.py` showed it in 3 of 3 runs: two in which the source's gateway was killed, and one in which only `virsh` was slow. With the departure reported first, 2 of 2 passed. It showed on 37bc1576 and on 0.3 too, in one run each.

**[mends22-2](../bugs/mends22-2-reinstate-trusts-a-backups-revocation.md): `credential reinstate` still revives a superseded certificate,** if the backup was taken during an earlier revocation.

**[mends22-3](../bugs/mends22-3-a-restart-hides-a-sharer-from-a-confirmation.md): `volume confirm` still frees a replaced sharer,** just after the rightful one's gateway has restarted.

**[mends22-4](../bugs/mends22-4-a-late-departure-frees-the-next-migrations-target.md): a late departure frees the next migration's target,** even with the fix of mends22-1.

## What was tried

| Fix | How | What held |
|---|---|---|
| mends21-1 | Run, under libvirt | The order was refused after changes of leader, and while either gateway was down. Once the other instance had been destroyed, it freed the rightful one. See mends22-3 for what did not hold. |
| k-63b | The real hook was run on made-up device nodes, sysfs and records of libvirt's. No real device or libvirt took part. | It refused one device twice, a link to it, a mapped device on it, and a disk that only one domain shares. It passed separate partitions, a reader and two sharers. |
| vms-6 | Run, with a Linux host that has no secret | The gateway was killed at 16 different points of the host's reconnection. The next write ended within 1.8 s of the restart in 15, and after 7.5 s in one. Each read back right. A refusal during authentication was not played. |
| fronts4-2 | Run, under libvirt | The latest image was restored after each of 25 reloads, and after a gateway had been paused while its hook waited. It was refused if the domain had run elsewhere meanwhile, whether that gateway had been paused or killed. |
| field-6b | Run, under Cinder | The older calls brought a volume to a second and a third host. A record's update to another host was refused after a reservation had been withdrawn, and after an aborted attachment. |
| tools4-1 | Run | Five years on, the monitors returned, the other daemons were given new credentials, and the data read back. A cluster that had started with such a clock was healthy once the clock had been put right. |
| tools4-2 | Run, from 0.3 | `finish` named every stopped gateway of 0.3, also one that had been upgraded and put back, and after a change of leader. It did not name one that was upgraded, revoked or given with `--without`. It named a reinstated one again. |
| tools4-4 | Run | A second revocation after the restore did not let `reinstate` guess. See mends22-2 for what did not hold. |
| tools4-3 | Only read | Nothing was found. |
| seeds4-4 | Run | A node was down while a volume that the backup did not know was deleted. After the restore it freed its 12 MiB of that, which 8bbf1c97 did not. An older volume and a clone of a deleted parent read back right. The space in use shows that an unknown volume, and an unknown clone's deleted parent, were kept. |
| mends22-1, mends22-3 | Run, on a debug build of their fix | Both ways of showing the first passed, and so did the script of the second. A migration beside one stranded target still needed no command. See mends22-4 for what did not hold. |
| tools5-1, tools5-2 | Run, on a debug build with the changes of a4eb5c52 | A gateway with a node's or a monitor's name failed `renew-daemons` and stopped `finish` when it could not renew. `--role` was refused while all or some monitors ran 0.3, and after `upgrade finish` it revoked only that role. |

## Costs that were seen

- If the replaced sharer's gateway is dead, mends21-1's refusal stays. Neither `volume forget-guests` nor `gateway declare-lost` lifted it. A revocation was not tried.
- As the page of field-6b says, a record's update passes during an older call's reservation. Both hosts could then write, though Cinder had one record.

## Leads

- The hook passed two domains on two devices that have one NQN, as a host without NVMe's multipath may have for two paths. It compares devices, and not volumes.
- It also passed a `<disk type='volume'>` beside a domain that writes a device, in either order. It does not look up a storage pool's volume, so by reading it misses a bare name beneath one too.

Both were seen only on the made-up devices, so neither is a find.

## Tests

The fix of vms-6 made its script a little easier: it now waits until the gateway has told its holder of the connection before it kills the gateway. A death before that still leaves the host with no answer, by reading, and no test shows it.
The other commits make no test less strict, and 440a2bf4 tightens two scripts. [Another page](changed-tests-5.md) has the later changes.
