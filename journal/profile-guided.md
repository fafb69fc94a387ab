# A profile-guided build, and two ciphers

**The problem.** Our own code took 112 µs of a request's 286, and no function more than 7. A thread that wakes for one message runs cold code, so its layout matters more than any loop.
A trial with a profile took 0.90 of the time in memory, and 1.01 on a real disk.

## The build

`scripts/build-guided` builds twice, and `scripts/package` uses it. It trains on two small clusters, one in memory with crews and one on a file system without. The loads have other rates,
sizes, mixes and seeds than any in `bench/`, and include a slow disk, a clone, NVMe, vhost and a scrub.

- **The trial's first profile lacked the gateway,** because daemons were made to exit by a signal that it takes for a reload. The counters are now mapped from their file, so it does not matter how a daemon ends,
  and the script fails unless every role and every front is in the profile.
- **Mapped counters leave a file that cannot be read,** if the build also profiles values, since those are written only at an exit. So values are not profiled, and no indirect call is made direct.
- **Both builds must have the same targets.** The first needs an example, whose dependencies change features, and so the hashes in functions' names. A second without it would match little of the profile, and say nothing.
- **Code that never ran would be compiled for size.** That is most of what handles faults, so such functions are left out of the profile, and are compiled as usual.
- **No profile is committed.** It would go stale with each change. The price is that two builds of one commit differ.

## The cipher

With AVX-512, AWS-LC seals 4,300 bytes in 319 ns against `ring`'s 540, and 65,000 in 3.0 µs against 6.5. Without it, AWS-LC made a read at the peak 5 to 16% dearer ([request-path](request-path.md)).
Both were in the program already, so `transport/src/aes.rs` chooses by the processor. They make the same bytes, so no format changes.

## Figures

The script took under five and a half minutes on 32 cores, without link-time optimisation and beside two other builds. It has not been run with it.

**The profile alone takes 0.92 of the processor time,** in [a thirtieth of the fleet](crews.md#figures-of-a-crew-on-one-thread): 267 to 270 µs against 290 to 292 with crews of four, and 300 to 302 against 328 to 329 with two.
The median latency fell from 1.4 ms to about 0.9. The p99 was 2.4, 5.5 and 13 ms against 6.3 to 8.1, and the host withheld processors in the worst run. It was not timed without crews, on a real disk, or through vhost or NVMe.

**The cipher was not timed alone.** In [runs of the whole change](filling-lanes.md#figures), a write of 1 MiB cost the gateway 0.86 of what it had, and a read of 1 MiB as much as before. We had expected 0.87 for both.
