# guests-11, guests-13b, guests-13c: a reload dropped guests that it should keep, and kept some that it should drop

**How it showed.** A guest that was only waiting for its rate limit was cut off (guests-11). A second SIGUSR2 soon after the first killed the gateway
(guests-13b). Clients that had given no proof stayed connected when a reload began to require secrets or TLS (guests-13c).

**Cause.** The pause waited for commands that stood behind the limiter. A signal's handler does not outlive `exec`. Nothing saved said how a guest had
been admitted.

**Fix.** During a pause, commands that have been taken are charged to the limits but do not wait for them. The signal is blocked across `exec`, so the
second reload follows the first. An NVMe queue records whether it was authenticated, and plain NBD over TCP is not restored where TLS is required.

**Test.** In `reload.rs`: `a_guest_that_only_waits_for_its_limits_is_kept`, `a_second_reload_that_comes_between_the_programs_is_done_afterwards` and
`a_reload_that_requires_proof_keeps_nobody_who_gave_none`.

**Afterwards.** The limited guests were kept, no pair of reloads killed the gateway, and the stranger was disconnected.

**Cost.** A limited volume passes its limits for the length of the pause, with what had already been taken.

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
