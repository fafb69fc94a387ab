# The driver for Kubernetes, encrypted drives and crews, read

**Since then,** leads 1 to 5 have been mended, each with a test, and the sentences of 6 and 7 rewritten. Lead 6 stays open, as crews-6. Two mends differ from the advice.

- Lead 3: only a snapshot that Kubernetes has named from a UUID is looked for after a move. With any other name, a repeated deletion would go on to delete a namesake. A clone's source had to be compared in the same way, or the restore was still refused.
- Lead 5: a join that is cut short between the header and the store now needs `--force` too, since nothing tells it from the damaged member.

A model that wrote none of this code read it, between 2634415c and f5684e6d. Nothing was built or run. What is said of `cryptsetup` and the kernel is from memory.
Of the CSI specification, the access modes and the errors of `CreateVolume` were read again, and the other calls were compared from memory.

## Leads, worst first

### 1. `join --encrypt` formats a member's own plain store, with no `--force`

Sure. `ballast/src/deploy/join.rs:224` and `:239`, `deploy/encrypt.rs:61`.

1. A plain node is a member, and is stopped. Its `NAME.toml` has been lost, or an operator has deleted it to get past "has joined without encryption". Its `NAME.pem` is still there.
2. Run `ballast join TOKEN --disk DRIVE --encrypt --key-file KEY`, or the same with `--all-disks`, which does this to every such drive.
3. The refusal at line 176 looks only at a finished join. `check_middle` passes whatever is not blank, and `open_vetted` passes the node's own store.
4. `encrypt::open` finds no header, and runs `luksFormat`.

The member's copies are gone, though `deploy.md` says that not even `--force` erases a member's disk. Without `--force` nothing is overwritten either, so tenants' old bytes stay readable on a drive that `tree` calls encrypted.

**Fix.** Make `disk` mutable at line 224, and add after it:

    if key.is_some() && let Some(disk) = &mut disk {
        ensure!(
            ballast_daemon::owner(disk, self.token.cluster).is_none(),
            "{name} has joined without encryption. Drain it, remove it, and join it with --force"
        );
    }

A removed node's store has been erased by then, so it still passes.

### 2. `node erase` destroys the key of a drive that is in use under another name

Sure of the code, and fairly sure that `cryptsetup erase` takes no exclusive hold. `daemon/src/luks.rs:161`.

Remove a node. Open its drive by hand as `/dev/mapper/spare`, to look at it or to keep other data there, and run `node erase`. `lock` closes only the mapping that has Ballast's name.
The key slots are destroyed, and the command says so, while the kernel keeps the key and everything stays readable. What was put there is lost at the next reboot.

**Fix.** After `self.lock()?`, add `drop(ballast_runtime::Disk::open(device, true)?);`. That refuses a drive that is mounted, or has anything built on it.

### 3. `volume move` cuts Kubernetes off from a claim's snapshots

Sure. `csi/src/controller/snapshots.rs:92`, `monitor/src/state/volumes/moves.rs`.

Take a `VolumeSnapshot` of a claim, stop its pod, and move the volume to another pool. The snapshot now belongs to `NAME.moved-NUMBER`, and Kubernetes still has the id `NAME@SNAPSHOT`.
A restore gets `NOT_FOUND` for a snapshot that Kubernetes shows as ready. `DeleteSnapshot` succeeds and deletes nothing, so the tenant's data stays.

**Fix.** Where `find_snapshot` finds nothing, return the last result of `self.search` with `prefix: Some(format!("{volume}.moved-"))` and `name: Some(name.into())`.
`make_clone` and `remove_snapshot` already use the volume that was found. The volume that was set aside must still be deleted by an operator, which `kubernetes.md` should say.

### 4. `join --all-disks --encrypt` cannot be repeated

Sure. `daemon/src/drive.rs:147`, `join.rs:137` and `:149`.

It is the command that `encryption.md` gives, and `hosts.md` promises that a join is safe on every pass, and finishes one that was interrupted. But an unlocked drive has a holder, so `unpartitioned` leaves it out.
A second pass fails with "this machine has no blank drive". A join that was cut short after the unlock, or whose unit did not start, is not finished while the mapping stands. The test only uses `--disk`.

**Fix.** Replace line 147 with:

    && entries(device.join("holders"))
        .iter()
        .all(|it| attribute(it, "dm/name").is_some_and(|name| name.starts_with("ballast-")))

Another's unlocked drive is then still left alone, since it cannot be opened exclusively.

### 5. A repeated join formats an encrypted member whose roots are damaged

Sure, but it takes two faults. `deploy/encrypt.rs:70`.

The node's file is lost, and the sectors of both roots have been zeroed or overwritten. Inside the mapping they read as noise, which counts as never written, so the join erases and formats the store. A plain drive in that state is refused without `--force`.

**Fix.** Keep `let is_new = Owner::at(device)? != Some(owner);`, and before the `erase` add `ensure!(is_new || is_used, "it holds no store that can be read; --force formats it");`.

### 6. A hung disk holds its whole crew, once the crew stops or crashes

Likely. `daemon/src/node/crew.rs:195`, `lodge.rs:91`, `stand_in.rs:129`.

One disk hangs with a thread of the process inside it, such as that for discards. Restart the crew's unit, or let it crash. That thread cannot end, and it shares the table of descriptors.
So the other disks stay locked, the stand-ins' connections stay open, and the healthy nodes are down until the disk answers. They are all in one failure domain, and nothing is lost.

**Fix.** There is no small one in code. In `runtime.md`, after "stops only its own node", say: "But a crew cannot end while a disk hangs, so if it crashes or is restarted then, all its nodes wait for that disk."

### 7. Two sentences of `kubernetes.md` promise too much

Sure.

- Line 53 says that only a volume which reads as blank is formatted. `format.rs:60` reads only its ends, so one with data in between is formatted too. Write: "A volume is formatted only if its first and last MiB read as zeroes."
- Line 13 says to give each cluster a prefix of its own. The credential `k8s-` also reaches all of `k8s-prod-`. Add: "of which none begins with another".

## What held

- **A node that was given up.** An unpublish always gives the order, and an answer that is not settled is `UNAVAILABLE`. A token that has ended never stands again. A publish never forces, and refuses a shared volume.
- **Formatting.** Every failed read is an error. A format that is cut short leaves its mark, and the first block is written last.
- **Repeated calls.** Each call takes a turn that outlasts its caller. A snapshot that is still being taken is not listed, so a repeat cannot call it ready. A late deletion names the volume's number.
- **The credential.** `NAME#NUMBER` is found by its name first, and `POOL/NAME` is split by the monitors' own function. A clone's source and its new names are all checked. Lists need the prefix. Only the pools, with their nodes' names, are open to it besides.
- **Locked drives.** The label is read before any other verdict. A missing or wrong key writes nothing, even with `--force`. `node erase` needs the same cluster, and the node's removal on record. A forced join overwrites before it writes the header, so a repeat overwrites again.
- **Crews.** Every path to a disk goes through one exclusive open and one lock, which the ring and the thread of recovery keep alive. So a stand-in that runs its node itself, or another release's crew, cannot serve a disk that is still held.
