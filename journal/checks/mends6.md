# An attempt to break the records of saves and the refusals of single clients

The changes are fedb7c3c, 3ea07791 and e94d255a, tried at 2749e149 under real libvirt. The scripts are in `attach/`, on that folder's unchanged rig, and each passes with `control`.
All five finds are gaps that the changes leave. Release 0.3 shows the first four too, and keeps no stranger out at all. The causes come from reading the code.

## mends6-1: k-7 is still there after a gateway's crash

- **Class and promise.** Lost write, N25. It takes a shared volume and one killed gateway.
- **Seen.** The old domain overwrote its successor's block in 5 of 5 runs, one of them on vhost and one with 70 s before the successor. k-7's own script still shows the bug. After SIGTERM the old domain is refused.
- **Cause.** A dead gateway keeps its hold on a shared volume, so its clients are not yet lost when `sift_report` notes who precedes the newcomer.
- **Fix to try.** Count the clients of silent holders as preceding, or end those holds before a newcomer's first write.
- `a-sharer-whose-gateway-crashed-is-not-replaced.py [late]`

## mends6-2: a replaced sharer's image is restored

- **Class and promise.** Lost write, N25. It takes a shared volume and a gateway that stops.
- **Seen.** The old instance was saved and restored after its successor had written, and overwrote that block, in 2 of 2 runs on vhost. So it did in 3 of 3 on NBD after a crash.
- **Cause.** `release_domain` vouches for any prompt save on a shared volume, even if the same domain has started elsewhere since. The restored QEMU is a new process.
- **Fix to try.** Record on which gateway each domain last began, and vouch only for a save there.
- `a-replaced-sharers-image-is-restored.py`

## mends6-3: one read during a domain's start lets strangers write

- **Class and promise.** Lost write. libvirt.md says that any other client of the bare name only reads. It takes plain use.
- **Seen.** A tool read a block over TCP while the domain started. Another process later overwrote the guest's block over TCP, in 2 of 2 runs.
- **Cause.** `is_stranger` notes every origin that connects during the start, and the anonymous one stands for all of loopback.
- **Fix to try.** Note an anonymous origin only if the domain's disk uses TCP, and otherwise only its QEMU.
- `a-reader-during-a-start-lets-strangers-write.py`

## mends6-4: a confirmation outlasts a write or a start

- **Class and promise.** Old memory on a newer disk, N23. libvirt.md says that a confirmation lasts until the next start or write. It takes plain use.
- **Seen.** A shared volume was confirmed while a reader had it open, and then written. The image of a disk that is not `<shareable/>` was restored, in 2 of 2 runs.
  On a `<readonly/>` disk, the confirmed image was restored, and then one from before a write, in 2 of 2 runs.
- **Cause.** `confirm_image` sets `expects_writes` for good if anyone has the volume open. `RestoreToRead` uses up no confirmation.
- **Fix to try.** Let a confirmation survive writes only for a `<shareable/>` disk, and let each reading domain use it once.
- `a-confirmation-outlasts-a-write-or-a-start.py [readonly]`

## mends6-5: a domain that started under 0.3 keeps no stranger out

- **Class and promise.** Lost write, as for mends6-3. It takes a rolling upgrade.
- **Seen.** Another process overwrote the running guest's block after `upgrade finish`, in 3 of 3 runs.
- **Cause.** Only a start makes the `.clients` note, and without one nobody is a stranger.
- **Fix to try.** Where a domain has only a `.held` note, take its clients from those that the monitors know.
- `a-domain-started-under-0.3-keeps-no-stranger-out.py`, which needs release 0.3 in `PREVIOUS_BALLAST`.

## The ported scripts

| script | as strict? |
| --- | --- |
| `record/share-during-migration.py` | Yes, for the stale read: 0.3 fails it in 3 of 3 attempts. Now the write always waits, so nothing is read, and a write that hung for ever would pass. It should also await the write after the cut, and read it at the source. |
| `steps/reload-spoils-a-later-migration.py` | **No.** No volume with a detached source showed the bug, and 0.3 passed 1 of 3 runs, with 0, 1 and 2 targets stuck. The original had 6. If all eight sources close, 0.3 has 4 and 6 stuck, and this release none. |
| `steps/image-from-0.2-is-restored-onto-a-newer-disk.py`, `leads/a-vm-replaced-under-0.2-writes-after-the-step.py` | **Only from `upgrade finish` on.** Both fail on 0.3 and pass now. Both originals still lose a write on this release, so that case needs a known issue and a test that is expected to fail. |

## What held

- In one cluster that 0.3 made, 10 restores were rightly admitted or refused, 3 before `upgrade finish` and 7 after. They covered older images, a second save to one file, a read-only disk and a confirmation that had been used.
- An image was refused after its two volumes had swapped names, in one run.
- A vhost domain went on writing, and a stranger was refused, across one crash and one reload of the gateway. A stranger's refused write did not shut an idle NBD domain out.

## Not tried

- fe51237e and a062d8d4 were only read in part, and nothing was run against them. The Rust tests that the three changes altered were not reviewed.
- A writer whose gateway is cut off from the monitors may write unnoticed after a save on a shared volume.
- A read-only disk that arrives by migration seems to keep its `.starting` note, which would let strangers write on that gateway.
