# ci-3: a test's guest panicked as it booted

**How it showed.** In one full run, `nvme_linux::linux_discovers…` got no prompt. Its kernel had died of `int3` in `sched_clock_cpu` after 1.8 s, before it had loaded a module or reached Ballast.

**Cause.** Linux patches its own code by putting `int3` there for a moment. The dump shows the finished instruction in memory, so the second processor ran a stale translation.
We infer a race between the threads of QEMU 7.2's emulator. It was seen once, and we have not reproduced it.

**Fix.** The guests still have two processors, which now take turns on one thread. No limit, load or check has changed.

**Cost.** Guests run more slowly.
