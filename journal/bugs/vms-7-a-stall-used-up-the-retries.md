# vms-7: a long stall used up the retries of an NVMe host without multipath

**How it showed.** With `nvme_core.multipath=N`, a write to a stalled group failed after 195 s, and ext4 went read-only.

**Cause.** At each timeout Linux reconnects and sends the command again. Without its multipath it does so only five times. The gateway admitted each new controller at once, though the group was still stalled.

**Fix.** Time spent in reconnecting costs a command nothing. So when an I/O queue closes with a command that has waited 2 s, the gateway notes where that was. The host's next controller is admitted only once a read there
has been answered, and such a read also stays behind the old write (`nvme/stalls.rs`). A stall of any length then costs one retry. Each attempt to connect is held for 45 s, within Linux's minute, and then refused as busy.

**Test.** `nvme_linux::a_host_without_multipath_waits_out_a_stall_of_many_timeouts`, for a write and for a read. Without the fix the write fails. It replaces the script that was expected to fail.

**Afterwards.** In the first reproducer neither host saw an error in a stall of 200 s, and both file systems stayed writable.

**Cost.** Availability: after a timeout, the host's requests to the volume's other groups wait too, where they used to be served between timeouts. A host that was connected without `--ctrl-loss-tmo -1`
gives up after 60 attempts, which is about an hour; with multipath it used to wait for ever. A gateway that restarts or reloads forgets the note, which costs the command one more of its five retries.

**Attacked.** That a host with Linux's defaults gave up after an hour was a new bug, and could be avoided: see [gateway4-5](gateway4-fixes-that-cost-too-much.md).
