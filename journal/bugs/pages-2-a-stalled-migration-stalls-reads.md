# pages-2: a migration that stalls holds up its guest's reads

**How it shows.** Since [keeper-1](keeper-1-a-keeper-can-be-killed.md), each read of a migrating vhost guest waits for the end of QEMU's pass over its memory. If the target hangs or the network drops the stream, that pass does not end.
The reads wait until the migration goes on, fails or is cancelled, and QEMU sets no limit on that. No data is harmed.

This is what a Linux guest saw under QEMU 7.2, with two disks. It read each of them, and wrote to one, every 10 ms.

| what QEMU did | longest read before keeper-1 | longest read now | longest write now |
| --- | --- | --- | --- |
| migrated the guest in 17 s | 0.06 s | 16.7 s | 0.05 s |
| stalled for 15 s, and failed | 0.06 s | 14.5 s | 0.04 s |
| stalled for 15 s, and was cancelled | 0.04 s | 15.0 s | 0.03 s |
| migrated it for 1 s, waited before the switch-over, and was cancelled | 0.02 s | 1.0 s | 0.02 s |
| migrated it to a file in 1 s, and resumed it | 0.05 s | 0.9 s | 0.03 s |
| dumped its memory, or sampled its rate of dirtying pages | 0.08 s | 0.08 s | 0.08 s |

Post-copy is refused, as it was. By QEMU's source, `calc-dirty-rate` in its other two modes holds reads up for as long as it measures. That needs KVM, and has not been run.

**Why no timer mends it.** The gateway cannot make QEMU read its log, and cannot make a migration fail. A read that it answers before then is stale on the target if the gateway and its keeper die, and the migration goes on.
So any limit on the wait brings back keeper-1, which is a wrong answer.

**What has not been tried.** The source could answer at once, and keep a flag in the used ring until its queues have stopped in good order. A target's gateway that found the flag would never start the device, so the guest would not run there.
That costs nothing while nothing dies. But it is less safe: it needs the target's gateway to be up, and QEMU reads a shared log only when the last device that uses it stops. It would also leave the target's QEMU hanging.

**Meanwhile** the gateway logs the start of each migration, and says to cancel one that stalls.

**Test.** `or_stalls`, in `crates/ballast/tests/guests/migration.rs`, is expected to fail. The two before it show that reads go on after a cancellation and a failure.
