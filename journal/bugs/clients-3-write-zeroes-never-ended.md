# clients-3: write-zeroes over NVMe never ended on a limited volume

**How it showed.** Found by an independent tester of the clients and connectors. Zeroing 512 MiB of a volume that was limited to 6 MiB/s needs 85 s, and had not ended after 240 s. The same commands timed out every 33 s.

**Cause.** The controller offered write-zeroes of 32 MiB, and those are really written. Eight were under way at once, and took turns by parts of 4 MiB, so none ended before nearly 256 MiB had been written.
After 30 s Linux gave them all up, and began each again from its first byte.

**Fix.** The controller offers 1 MiB, as for a write. Such a command has one part, so they end in order, and a timeout loses no more than it does of writes. A longer one is still accepted.

Finishing the oldest command first was not chosen. One NBD command may zero gigabytes, and would then keep all of a limited volume's other requests waiting.

**Test.** `nvme::the_largest_write_zeroes_that_is_offered_ends_in_time_on_a_limited_volume`. Without the fix nothing is answered in 30 s.

**Afterwards.** The reproducer ends in 84 s. Without multipath, 300 MiB at 2 MiB/s ends in 149 s.

**Cost.** Zeroing takes 32 times as many commands, also where it may deallocate. Discards are as they were.
