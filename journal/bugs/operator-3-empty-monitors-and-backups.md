# operator-3, and the second half of own-3: empty monitors founded a second cluster, and its backup replaced the good one

**How it showed.** Founders that all started empty made a new cluster, which answered commands until a node stopped it (own-3). The daily
`monitor backup` then wrote that empty state over the only good backup (operator-3).

**Cause.** Nothing on a monitor's machine outlives its state but read-only files, so it cannot tell its first start from a later one. And the backup
was served from any state, and written over any file.

**Fix.**

- Empty monitors found a cluster only at an admin's order. `init` and `up` leave a permit in `client.toml`. A command that finds it sends
  the order first, and removes the permit once it is answered. So the steps of a deployment are as they were.
- A state that a node has shown to be outdated is backed up only with `--outdated`, and only to a new file.
- A backup never replaces one that is later, of another cluster or founding, or in another format (`backup.rs`).

The order is ignored once a node or gateway that has had a map has reached the monitor. So is one from [an unused copy of the directory](monitor2-4-a-copy-founded-a-cluster.md).

**Tests.** `tests/quorum/restores.rs`, and `monitors_that_have_all_lost_their_state_found_nothing_and_spoil_no_backup` on real processes. Each failed with
its part of the fix taken out.

**Reproducer.** `backup-of-blank-monitors.sh`: the second backup fails, and the file still restores the volume.

**Cost.** A client that speaks only to the API must send `POST /v1/founding` to a new cluster. A backup reads the file that it replaces.

**Attacked.** The unused copy founded a cluster even after a node had shown its map, which a test in `tests/quorum/restores.rs` showed and is now mended.
The tests of `init` with the steps of `deploy.md`, of `up`, and of restores were run again on real processes, and passed.
