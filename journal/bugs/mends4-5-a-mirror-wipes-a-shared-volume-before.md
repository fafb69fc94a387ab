# mends4-5: a mirror wipes a shared volume before `upgrade finish`

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-mirror-wipes-a-shared-volume-before-upgrade-finish.py`). Every daemon was new, the ends used two gateways, and all 64 MiB were zeroed.
`Writer::Wipe` needs format 9, but the manual's promise has no such condition. In format 8 the gateway could refuse every such first write to a shared volume.
