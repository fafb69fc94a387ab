# An attempt to break 1d38057c, d22eef23 and b5036616

The scripts use the unchanged rigs of `known_issues/attach` and `known_issues/field`. Each passed its `control`, which was run once, as was release 0.3.

## Finds

**mends3-1: the latest image is refused.** Plain use; N23; caused by 1d38057c. After `save F`, `restore F` and `save F`, the next restore is refused, and so is a repeat (2 of 2).
A second `managedsave` and `start` on ext4 fail alike, when the inode is reused (1 of 1). The first restore's note outlives it, and its inode is held again, so two times stand.
Remove the note when the domain has started, or mend it with mends3-6. `attach/a-second-save-to-one-file-is-never-restored.py`

**mends3-2: a reader that reconnects becomes a writer.** Lost data; one restart; as k-6; 0.3 has it too. QEMU with `reconnect-delay` reads beside a holder, which writes and is detached.
After a restart of the gateway, QEMU's write replaces the holder's (2 of 2). The mark belongs to the connection, as the manual says, and the client outlives that.
Count such a reader as lost before a change. `attach/a-reader-that-reconnects-becomes-a-writer.py`

**mends3-3: deleting a spare record cuts off a running instance.** A lost disk; a repeated request; N31; caused by d22eef23. Cinder still says `in-use` (2 of 2).
`_goes_with` takes an instance's older record for the leftover, though the newer may be. The records fit two stories, so refuse, or ask whether the host is still connected.
`field/deleting-a-newer-record-cuts-off-its-instance.py`

**mends3-4: a leftover record defeats a forced detach.** Lost data; a lost deletion and a hung host; N31; 0.3 has it too. The detach succeeds, and the old host later overwrites its successor (2 of 2).
An operator's connector has no tag, so the oldest record is taken to be leaving. Cut the host off if all its records are of one instance. `field/a-leftover-record-defeats-a-forced-detach.py`

**mends3-5: a neighbour's leftover record defeats an evacuation.** Lost data; the same faults; N31; 0.3 has it too. The neighbour has migrated away, but its record still counts as a user,
and the evacuated instance's old host overwrites its successor (2 of 2). Refuse the detach if every instance that stays has a newer record elsewhere. `field/a-neighbours-leftover-record-defeats-an-evacuation.py`

**mends3-6: a start uses up a restore's note.** An outdated image runs; two commands at once; N23; 0.3 has it too. `virsh start` beside `virsh restore --bypass-cache` takes the note and is refused.
The restore then passes for a start (3 of 3, and 1 of 1 with a pipe, each within 15 tries). Try marking the XML at `restore`, as `migrate` does. `attach/a-start-uses-up-a-restores-note.py`

**mends3-7: a replaced VM's memory snapshot is restored.** Lost data; a paused gateway and an operator's mistake; P128 and P135; 0.3 has it too. A replaced vhost guest is snapshotted after its successor's save, and destroyed.
Its hypervisor restores that snapshot, which overwrites the successor's block (2 of 2). The time has no upper bound, and a snapshot is not noted in `images`.
Record when the save ended too. It is akin to `a-replaced-domains-image-is-restored.py`, but needs no shared folder. `attach/a-replaced-vms-memory-snapshot-is-restored.py`

**mends3-8: a join destroys `NAME.key`.** A lost key; a clash of names; N1; 0.3 has it too. Only `NAME.pem` is guarded, so another program's key is replaced and removed (2 of 2).
Refuse if the file is no request of a join's. `attach/a-join-destroys-a-key-that-has-its-name.py`

Two small things were seen, and have no script. `snapshot diff V@- V@NEW` and `ballast:changed:-` worked in 0.3 and are now refused; the manual does not seem to offer them.
A padded stream from `xz --format=lzma --lzma1=lc=2` is still imported as a disk.

## The tests that were changed

These were judged by reading, and not run.

- The store's unknown version, `rolling.rs`, `next-release.patch` and `interrupted.rs` are as strict as they were. The patch keeps every place of sabotage.
- In 1d38057c, `attachments.rs` and the two tests of bars that relied on a process's end now demand more refusals. That of a new boot demands the same. `life.py` demands more.
- All 203 Python files of 2f4a2e20 were compared with their originals as syntax trees, apart from imports, docstrings, lambdas and `strict=False`. 193 are equal, and ten differ without effect. The six files of C and C++ are identical.
- The script of guests2-1, which passes, was not copied.
- A row that says `sometimes` passes whatever happens, even a crash. The eleven rows that 1d38057c mends, and the three of steps-8 and leads-16, still say so, and should say `never`.
- `an-older-image-is-restored-from-a-copy.py clock` dates the pid file, which 1d38057c no longer reads. It has lost its trigger, so its passing says nothing of a slow clock.

## What held

On NBD and on vhost-user-blk, each with two disks: two managed saves on tmpfs, two saves past the cache, a paused domain's save, a start after a destroy with the gateway dead,
a restore repeated after the gateway's return, a restore on another hypervisor, and eight starts straight after a destroy. A reader that was cut off on another gateway did not write.
Five kinds of tar were refused, and three raw disks imported. A base could be deleted straight after a comparison, 20 times of 20.

## Not tried

A cluster that 0.3 made, before and after `upgrade finish`; keepers and boot ids; the locks of `init`; and a repeated `os-initialize_connection` during a migration by Cinder's older calls, which the code seems to refuse.
