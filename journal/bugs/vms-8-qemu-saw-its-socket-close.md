# vms-8, vms-4, vms-9 and vms-3's `busy` case: QEMU saw its socket close

**How they showed.** A guest kept stale pages if its gateway died during a migration (vms-8). A source that was left running repeated old writes (vms-9), and the rule against that hung a guest
that had not migrated (`busy`). Under QEMU 7.2, a restart beneath a paused or arriving guest hung its disk at the next (vms-4), and so did a gateway's death in the handshake.

**Cause.** All are what QEMU does when its socket closes, and no message undoes any of it. [keeper-1](keeper-1-a-keeper-can-be-killed.md) shows that from its source, and vms-9 has [a page of its own](vms-9-a-source-repeated-its-writes.md).

**Fix.** The socket no longer closes. The gateway gives each connection to a small process, its *keeper*, which passes on the control messages and records them (`crates/vhost/src/keeper.rs`).
While no gateway runs it answers by itself, so a guest can pause, reboot or migrate. It tells the next gateway which rings are running, and those of a guest that has left are not. It also says which volume the guest has had, so a guest no longer gets another of that name.
The gateway also watches QEMU's own socket, so that a slow keeper cannot hide that a client has died. The unit has `KillMode=process`.

**Tests.** Under QEMU, `pages_that_a_gateway_filled_before_it_died_for_good_reach_the_target` and `a_source_that_is_left_running_does_not_repeat_that_write`, which were expected to fail, and
`crates/ballast/tests/guests/keeper.rs`. The older tests of QEMU's reconnecting now kill the keeper too, so they still test that.

**Afterwards** the guest went on in the `busy` case of vms-3's reproducer and in the `target` case of vms-4's, where it also saw its disk grow. That of vms-2 gave `0 pages differ`. Three real guests under 99 random faults, with pauses and migrations among them, kept their data and never hung.

**Cost.** One process for each disk, with 1.6 MB of memory of its own in a debug build. Requests do not pass through it. A keeper runs the program that started it until its VM ends, so every later gateway must understand
its three messages and its address. After a restart systemd notes the keepers as left-over processes. The unit's change has not been tried under a running systemd.

**What is left** is what happens if the keeper is killed: [keeper-1](keeper-1-a-keeper-can-be-killed.md), which has since been mended, and [keeper-2](keeper-2-qemu-7-2-loses-its-socket.md).

**Attacked.** As an ordinary user, with four lanes: a replaced program, a reload while the keeper was stopped, no room to fork, 4,800 random messages with restarts among them, and the end of `ballast up` with its output piped.
Keepers ended with their front ends, and held no pipe of `up`'s. `systemd-analyze verify` accepts the unit. It found [vhost2-1](vhost2-1-a-late-write-passed-an-open-target.md), and [vhost2-2 and vhost2-4 to vhost2-7](vhost2-2-what-keepers-brought.md).
