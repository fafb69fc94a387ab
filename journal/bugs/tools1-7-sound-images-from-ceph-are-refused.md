# tools1-7: sound images from Ceph are refused

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise. Nothing is lost. **It takes** plain use: a snapshot with a colon in its name, or an image that has shrunk since a snapshot.
- **Promise:** P71, and `snapshots.md`: `rbd export --export-format 2` "with all its snapshots".
- **What showed:** Both imports failed, and were undone (3 runs of 3). The streams were generated, and came from no real Ceph.
- **Cause:** `apply_all` (`ballast/src/backup/import.rs`) uses a section's name as it is, and only after its data. `VOLUME@NAME` renames only the last. `ImportStep::Resize` cannot shrink.
- **A fix to try:** Map such names, in `from` too, and say so. Let an import shrink its volume once it has zeroed the end.
- **Script:** `sound-images-from-ceph-are-refused.py`

**Fix.** A character that Ballast does not allow in a name now becomes its code, so `daily-00:00` is `daily-00_3A00`.
For an image that has shrunk, the import zeroes what the volume is to lose, and `ImportStep::Resize` then shrinks it. That needs format 9.

**A wrong guess.** This was first left open, because restores and gateways seemed not to expect a volume to shrink. But a rollback has always done that. The nodes record each size with its revision, and a diff ends at the newer snapshot's size.

**Tests.** The script above, and `an-image-shrinks-and-grows-between-snapshots.py`, which also exports what it has imported. Their streams are generated, and came from no real Ceph.
