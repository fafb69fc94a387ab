# mends4-4: a mirror wipes a volume through attachments

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-mirror-wipes-a-volume-through-attachments.py`, also with `token`). qemu.md promises `EPERM` while another client has the volume open.
All 64 MiB were zeroed on a shared volume with two attachments on one gateway, and on a private one whose two ends had one token. Release 0.3 does the same.
`note_wipe` looks for a local source only at the bare door, and the leader looks only at other gateways. Count an older client at any door that may write.
