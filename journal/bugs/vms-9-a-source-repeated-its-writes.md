# vms-9: a source that was left running repeated its writes

**How it showed.** A guest migrated with a write owed, and its source's QEMU was left running. That reconnected, and the old write landed on the target's later one.

**Cause.** When QEMU reconnects it starts the rings, whether or not the guest still runs there. It then sends the same messages, and has the same rings, as a guest that only waits for its writes.
The [first rule](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md) caught it only while the volume was private and open elsewhere.

**Fix.** A [keeper](vms-8-qemu-saw-its-socket-close.md) has seen the rings stop, so QEMU does not reconnect and nothing is repeated. For when the keeper has been killed, the gateway leaves a note beside the socket of
which memory it is serving, and at which revision of the volume (`vhost_note.rs`). Sharing and a takeover both raise the revision. Unless the note is still true, the writes of a front end that reconnects wait until its guest shows that it runs.
The lobby also waits until all the rings have started before it judges them, which it did not before.

**Tests.** Under QEMU, `a_source_that_is_left_running_does_not_repeat_that_write` and the three that follow it. The first was the reproducer. `so_does_one_whose_keeper_is_killed_if_its_volume_has_stayed_here` shows that a plain restart holds nobody back.

**Cost.** Availability, and only after a keeper has been killed. If the volume is shared, or has been changed or opened since the guest's last request, a guest that only waits for its writes waits until it is paused and resumed.
The log says so. Each volume that has been served leaves one link in the directory of sockets.

**Attacked.** With the note removed, a guest that had left was believed. That is [vhost2-3](vhost2-2-what-keepers-brought.md), which has been mended.
