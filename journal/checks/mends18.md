# mends18: sharers and saved images, at e662e77e and 6189d2b6

This check read 3eb6c37b, 284d2bf4, c4422132, 46b5403f and 6189d2b6, and tried to break them, mostly under real libvirt. The counts are of both builds together. No find was run on 0.3. The scripts are in `crates/ballast/tests/known_issues/leads`.

## mends18-1: a held sharer's image is restored

**Class.** Lost data, against P135 and N23. 37bc1576 has it too.

**Seen.** An instance that may not write its shared volume is saved. Its image is restored, and it overwrites the rightful instance's block. There are three roads:

| the instance | runs that showed it |
| --- | --- |
| a failed migration's target, whose disk came by `virsh attach-device` | 3 of 3 |
| the same, of a domain that began before `upgrade finish` | 2 of 2 |
| one that a second start has replaced, after a restore of the monitors from a backup that is older than that start | 2 of 2 |

In the last case the successor's sound image is refused, in 2 of 2 runs. The controls pass: a domain that starts with its disk in format 9, and a newer backup.

**Cause.** `release_domain` vouches for the save of the latest run, and does not ask whether the instance is held. Every instance counts as the latest if the domain has no run, and a restore keeps the backup's run.

**A fix to try.** Vouch for no held instance, and have a restore correct the runs.

**Scripts.** `a-stranded-sharers-image-is-restored.py`, also with `$OLD_BALLAST`, and `a-held-sharers-image-is-restored.py`, also with `successor`.

## mends18-2: a sharer that a restore forgot is never held

**Class.** Lost data, against P128. 37bc1576 has it too.

**Seen.** The monitors are restored from a backup that is older than a domain's start. Its gateway stays away, so it is started elsewhere. The gateway returns before the successor has written, and the old VM then overwrites the successor's block, in 3 of 3 runs. It is held if its gateway returns before the second start.

**Cause.** `connect_sharer` holds only the instances that are known when the latest connects.

**A fix to try.** Hold an instance that is first heard of after a later one has started and connected.

**Script.** `a-sharer-that-a-restore-forgot-is-never-held.py`.

## mends18-3: newcomers make a held target on TCP hang

**Class.** A rightful guest's writes hang. It is new with 284d2bf4. In 37bc1576 the first newcomer is refused instead.

**Seen.** A held target sends five writes over TCP, and a newcomer opens the volume after each. Once the target is confirmed, none has ended after 30 s, in 3 of 3 runs. In one run with a real guest none had ended after 45 s, and `status` said that the cluster was healthy. All end if they are sent before the newcomers come.

**Cause.** Each write that follows an arrival spends two of the four bytes with which an NBD client can be asked for proof of life. After that the gateway relies on the reply to an earlier request. But those requests are the parked writes, which wait for the same proof.

**A fix to try.** Ask for no proof while the client's door is shut, and do not count a doubted write as a reply to come.

**Script.** `newcomers-cut-a-held-target-off.py`.

## mends18-4: after a restore, an earlier sharer cannot be confirmed

**Class.** A rightful guest is shut out, after two faults. It is what remains of mends17-5.

**Seen.** The monitors are backed up and restored between the second instance's end and the confirmation. The `volume confirm` that `status` advises is refused, and the write waits, in 4 of 4 runs. It works with no restore.

**Cause.** `recall_sharers` turns `Reinstatement` into `Confirmation`, and the dead gateway's instance stays the latest.

**A fix to try.** End a gateway's instances when it is declared lost, or free the only instance that is present.

**Script.** `a-restore-keeps-an-earlier-sharer-from-being-confirmed.py`.

## What held

- **Images on tokens,** at e662e77e: 39 restores of 39 ended as they should, on a private volume, on a shared one, and through a rolling upgrade from 0.3. They covered a used image, an older one, an ended token, another gateway's token, a moved attachment, a migration, a reload and a tool's write. On the private volume they also covered a save after a restore of the monitors.
- **Succession on TCP:** the old client was refused in 5 of 5 runs. The successor's gateway was reloaded, and then restarted, or the monitors were restored once or twice.
- **A successor that migrates before it writes** still replaced the lost domain in 3 of 3 runs: with no restore, with one before the migration, and with one after it.
- **libvirt's pipes:** with the hooks slowed, none of 90 saves beside 303 restores was damaged.

## Tests that changed

None has become less strict. The rows of mended bugs went from `always` to `never`, and one script gained cases. A merge in 284d2bf4 brought three old rows back, and 6189d2b6 dropped them.

## Leads that we had no time for

These come from reading alone.

- A machine's boot ends its held instances without telling the nodes. A later restore may then hold the domain's next instance on that gateway.
- A token's save is not vouched for if it is reported late. `libvirt.md` says that only of a disk with no attachment.
- A sharer's image stays fit if its domain is started without the disk, and is then given it by `attach-device`.
- mends18-3 over NVMe, and the sharers' doors with a gateway that cannot see its clients' processes.
