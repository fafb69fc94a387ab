# ci-3: a test's guest panicked as it booted

**How it showed.** In one full run, `nvme_linux::linux_discovers…` got no prompt. Its kernel had died of `int3` in `sched_clock_cpu` after 1.8 s, before it had loaded a module or reached Ballast.

**Cause.** Linux patches its own code by putting `int3` there for a moment. The dump shows the finished instruction in memory, so the second processor ran a stale translation.
We infer a race between the threads of QEMU 7.2's emulator. It was seen once, and we have not reproduced it.

**Fix.** The guests still have two processors, which now take turns on one thread. No limit, load or check has changed.

**Cost.** Guests run more slowly.

**Checked** by someone who did not write the change. The diagnosis is right. QEMU's list has a report of the same panic under 7.2: `int3` early in a boot, on a later processor, with the finished instruction in the dump.
The emulator locked a page only after it had read the code there, which QEMU 8.1 mends (deba78709a, "accel/tcg: Always lock pages before translation"). With one thread, nothing writes while code is translated.
The tests are as strict: the commit changes one option, each guest still has two queues, and it still runs at the same time as the gateway, which is the race that matters to the rings.

The libvirt test's guest had two threads, so it could panic in the same way. Its 256 MiB were open to [the emulator's other flaw](../promise-check.md) too. libvirt can ask for neither cure, so the test's
script for QEMU now changes those two arguments. The guest of `known_issues/guest.py` has one processor, and does not migrate.
