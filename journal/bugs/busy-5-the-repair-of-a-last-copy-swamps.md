# busy-5: the repair of a last copy swamps other tenants

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P8. It takes two deaths. The page on repair says that this work is never braked, but neither the promise nor the known issues make an exception for it.

**How it showed.** At half of the peak, two members of a group of 768 MiB died. The tenants that were timed had no chunk in it.
Their p99 went from 18 ms to **253 and 1,134 ms**, for reads nearly as much as for writes, in 2 runs of 2. After the repair, with both nodes still dead, it was 30 and 40 ms. With an empty group it was 22 ms.
Disks of 2,500 operations a second gave 100 ms, against 13 before and 19 after. At 60%, in the runs of busy-1, their p99 was several seconds for minutes on end.

**Cause.** `is_rescuing` takes any queue for an overload that hurts tenants anyway (`node/src/scheduler/mod.rs:426-428`). Nine operations at the disk, once in a second, are such a queue (`device.rs:37,151`).
The rescue then keeps up to 128 pieces of 256 KiB under way, outside the device's window, and so maintains the queue that justifies it.

**A fix to try.** Give a rescue a large share of the disk, but through the short window, so that tenants can still pass it.

    ./a-rescue-swamps-other-tenants.py
