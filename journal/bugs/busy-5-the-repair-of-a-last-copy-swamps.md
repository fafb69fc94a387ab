# busy-5: the repair of a last copy swamps other tenants

An independent check of a busy cluster found it. Its paths are under `crates/`, and its line numbers are of that time.

**Broken promise,** P8. It takes two deaths. The page on repair says that this work is never braked, but neither the promise nor the known issues make an exception for it.

**How it showed.** At half of the peak, two members of a group of 768 MiB died. The tenants that were timed had no chunk in it.
Their p99 went from 18 ms to **253 and 1,134 ms**, for reads nearly as much as for writes, in 2 runs of 2. After the repair, with both nodes still dead, it was 30 and 40 ms. With an empty group it was 22 ms.
Disks of 2,500 operations a second gave 100 ms, against 13 before and 19 after. At 60%, in the runs of busy-1, their p99 was several seconds for minutes on end.

**Cause.** `is_rescuing` takes any queue for an overload that hurts tenants anyway (`node/src/scheduler/mod.rs:426-428`). Nine operations at the disk, once in a second, are such a queue (`device.rs:37,151`).
The rescue then keeps up to 128 pieces of 256 KiB under way, outside the device's window, and so maintains the queue that justifies it.

A second cause was in the store. Repair's writes advance the clock by which checkpoints are paced, so the destination's checkpoints seemed late, and gave the disk about 50 writes at once.

**Fix.** A last copy goes through the short window, with [more places](../least-share.md) only in a long queue. Its writes keep a checkpoint going, but count for an eighth in hurrying it.

**Test.** `a_rebuild_does_not_hurry_a_checkpoint_that_is_behind`, and the script `a-rescue-swamps-other-tenants.py`. In one run on a crowded machine, p99 was 47 ms before, 47 during and 32 after, and the destination never lagged.
The old build gave 25, 89 and 56 ms there, with 42 lags. Those baselines are noisy, and no quiet machine was tried.

**Cost.** The copy was no slower. A destination's checkpoints may be later, so it has more to check after a crash; that was not measured.
