# mends17: the monitor's file, images on tokens, sharers and Cinder, at 4798c024

The earlier driver below is that of 1e1ad307, and the earlier program is one from before these fixes. No find was run on 0.3. Nova was the project's stand-in.

## mends17-1: a neighbour strands a migration's target

**Class.** Writes hang in plain use, though every instance of a multiattach volume should be able to write. It is new.

**Seen.** The volume's only instance is live-migrating when a second instance attaches on the source's host. After the source's detach the target is still `migrating`, and its write had no answer in 20 s, in 2 of 2 runs. If the second instance attaches on the target's host and the migration fails, that host cannot write either, in 2 of 2 runs. The control passes, and both cases pass with the earlier driver.

**Cause.** Since fa4dbb82 the target is attached as `migrating`. `_attach` shares the volume only for a host that is not yet a holder, and the neighbour keeps its host from being detached.

**A fix to try.** Share the volume whenever a second instance attaches and there are two holders. A second instance on a third host does that already, which also lets the target write before its source has gone.

**Script.** `field/a-neighbour-strands-a-migrations-target.py`, also with `abort`.

## mends17-2: a failed evacuation cuts off a healthy neighbour later

**Class.** A rightful instance's writes are refused. It is new.

**Seen.** Nova lists an evacuation in `error` that never touched Cinder. The instance is later live-migrated, and the neighbour on its old host is cut off, in 2 of 2 runs. The control and the earlier driver pass.

**Cause.** Since dfdf420e, any evacuation that is later than the record counts.

**A fix to try.** Do not count a failed evacuation if the instance has a later move of another kind from that host.

**Script.** `field/a-failed-evacuation-cuts-off-a-neighbour.py`. Its `cold` case was not run.

## mends17-3: a replaced VM's image is restored onto a token

**Class.** An outdated guest overwrites newer data, though the hook should refuse its image. The earlier program has it too, so this is a gap in 341015f8.

**Seen.** A VM on a token is replaced by `volume attach --force`, and its successor writes. The replaced VM is saved only then. Its image was restored onto the successor's token in 2 of 2 runs, and wrote in the one that tried. If it is saved before the replacement, it is refused.

**Cause, from reading.** The hook reports the save as a reader's and without the token, so the monitors cannot see that its attachment had ended.

**A fix to try.** Vouch for such an image only if its token still stands.

**Script.** `leads/a-replaced-vms-image-is-restored-onto-a-token.py`.

## mends17-4: moving an attachment outdates a sound image

**Class.** A wrong refusal, which `volume confirm` overcomes. It is new.

**Seen.** A domain on a token is saved, and the volume is detached and attached again to move it to another gateway. Nobody writes. The restore is refused as "used or changed" in 2 of 2 runs. The earlier program restores it, and so does this one on an unchanged token.

**Cause.** It was not traced. The detach or the new attachment seems to outdate the image. Only a write need do so.

**Script.** `leads/a-moved-attachment-outdates-a-sound-image.py`.

## mends17-5: an earlier sharer cannot be confirmed

**Class.** Writes hang, and the command that `status` advises fails. It is new.

**Seen.** A domain with only a shared volume is started a second time, the second gateway dies, and the second instance is destroyed. The first one's write waits, and `volume confirm --holder` says "no such attachment", in 3 of 3 runs. `forget-guests` did not help. The confirmation worked once the gateway was back, and in the control. The earlier program never holds the write.

**Cause.** `free_sharer` looks only at the domain's last instance, which is the dead one and is not held.

**A fix to try.** Choose among the held instances. A repeated confirmation must not then hand the volume back.

**Script.** `leads/an-earlier-sharer-cannot-be-confirmed.py`.

## What held

- Three monitors went back and forth between 0.3 and this build over eight starts, after kills and stops, and lost no volume.
- This build opened the cleanly closed files of 0.2 and kept their volume. Release 0.2 did not start on them afterwards, as documented. Its torn files were not tried.
- This build opened 1,288 of 1,288 torn monitor files without calling one damaged, and 0.3 opened all 259 of those that it was given. Each mixed the sectors of two successive synced states. Their contents were not compared.
- Two random histories of snapshots, clones, rollbacks and deletions were each restored twice from an older backup. All 56 surviving volumes and snapshots of the backups read correctly. Whether the merges had finished was not checked.
- An image on an unchanged token was restored after a gateway's restart, a live migration and a rolling upgrade from 0.3.
- A second start that failed in QEMU did not hold the first sharer.
- At 300 requests a second on six nodes, a disk was sidelined in 6.0 s when 5 ms slow, in 4.3 s when 20 ms slow, and in 4.6 s when one request in twenty was 100 ms slow.

## Leads

- 79f7ce38, 91783261 and ea1e0084 were only read. `join --force --dry-run` on a removed node's disk returns before the new check.
- A slow disk on a busy cluster was not tried.
