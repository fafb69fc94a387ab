# A check of the clients and connectors at 37bc1576

Every find's control passed. The scripts are in `leads/`, and use real libvirt 9.0 and QEMU 7.2. The worst find comes first.

## fronts4-3: the hook reads from libvirt's pipes, and can destroy another domain's saved image

- **Lost data, from a race in plain use.** It breaks N23 and P128. **It is new:** 0.3 passed 961 restores, and lacks this code.
- With nothing slowed, 5 of about 2,400 parallel restores failed, because libvirt got the hook's XML with a part missing.
- With other domains' hooks held up by 20 ms at each `openat`, `virsh save` succeeded and left an image that could never be restored. That showed in 3 runs of 3, after 29 to 54 saves. One image had lost its XML, and QEMU found the stream of the other two damaged. Without that delay, 38 saves were sound.
- With a hook that only passes the XML on, 5,319 restores and 85 saves were unharmed.
- **Cause.** `opened_by` in `cli/libvirt/image.rs` checks that a descriptor of libvirt's is a regular file, and only later opens it and reads 4 KiB. By then the number can belong to a pipe. By reading, every start of a domain with a volume runs that code, and the victim need not use Ballast.
- **Fix to try.** Open each once with `O_PATH`, check that, and read and take the time only through it.
- `leads/the-hook-reads-another-domains-pipe.py [save]`. With `save` it needs strace.

## fronts4-1: an old image is restored if its shared disk has a token

- **Old memory on a newer disk, from plain use.** It breaks P135 and N23. It showed in 3 runs of 3, and 0.3 has it too.
- The disk had `<shareable/>`. The domain was saved, restored, wrote and was saved again, and its first image was then restored. So it was if its volume backed a local overlay, though only the overlay was newer then.
- **Cause.** The hook treats such disks as a reader's, and a reader's steps outdate no image, not even its own. Writes do not outdate a sharer's.
- **Fix to try.** Let a reader's start, restore and save outdate that domain's earlier records.
- `leads/an-old-image-is-restored-onto-a-shared-token.py [overlay]`

## fronts4-2: a busy or reloaded gateway spoils a saved image

- **A wrongful refusal, whose message advises a fresh boot.** It breaks N23. **It is new.**
- The domain had a shared disk. Its latest image was refused in 3 runs of 3 if a neighbour's start was waiting for a takeover during the save. It was also refused after the 4th and the 9th save of two runs with reloads, and once in 528 saves with no fault, four at a time.
- **Cause.** The gateway takes one order at a time. `repeat_ends` can find the hook's note before the hook's own order has been read, and then marks the save as late.
- **Fix to try.** Let the note show whether its hook still waits.
- `leads/a-busy-gateway-spoils-a-saved-image.py [reload]`

## What held

- **Random walks under libvirt.** Fourteen walks made 736 steps on three hypervisors, over both transports and with up to four lanes. Guests checked every read, and also the pages that they had read earlier. None saw a wrong byte or an error, in over 395,000 requests.
  The steps were migrations, cancellations, saves, restarts, replacements, second starts, plugged disks, overlays, block copies, sharing and an upgrade from 0.3.
  Meanwhile gateways were killed, stopped, paused, reloaded or revoked, and monitors, nodes and libvirt were restarted.
- Two of those walks ended early, one at fronts4-1 and one at what looks like mends15-4. Two restores were refused after the gateway or the monitors had been away during the save, as libvirt.md says. A few migrations failed as a daemon died, and their sources went on.
- **Saved images.** We tried 23 events between a save and its restore, on a bare name, a token and a read-only disk. All 69 restores were rightly admitted or refused.
- **Cinder.** Two walks made 122 steps with faults, and the second ended when a snapshot rightly failed beside a paused gateway. Two and three instances made 93 moves at once on one multiattach volume. No read was wrong, and no detached host wrote in the walks. Some concurrent calls took up to 17 s.
- **NVMe.** Linux 6.1 checked 3,732 requests across the 2 TiB mark of a volume, through an upgrade and 53 steps. It saw every resize, also during reloads and faults.
- **vhost-user-blk.** A guest with four queues went on while memory was plugged in and out, also with its gateway down or reloading.

## Leads

- By reading, an old image is restored if the domain has since been booted afresh without its shared disk, and has written that after it was plugged in.
- By reading, if two domains have one private volume plugged in and the second migrates, it takes the volume from the first.
- Once, `status` called a gateway's paths to two nodes slow for over 50 s after it had been revoked and reinstated. An aimed run did not repeat that.
- Post-copy, a hypervisor's reboot, killed keepers and libvirt 9.2 or later were not tried.
