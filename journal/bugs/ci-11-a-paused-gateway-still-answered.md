# ci-11: a test took a gateway for paused while its lanes still ran

**Found by** reading the newest tests for races. It has not been seen to fail in CI.

**How it showed.** With the gateway's main thread at nice 15 on three busy cores, `nor_if_the_next_gateway_has_lost_the_last_ones_shared_memory` failed in 6 runs of 17. The write that it wanted to be owed had been answered.
It passed 37 runs of 37 on those cores at the usual priority.

**Cause.** The test sent SIGSTOP, and healed the disks at once. Linux gives that signal to the main thread, and the other threads stop only once that one has run. Meanwhile a lane could hear the nodes, and answer the guest. Four tests share this set-up.

**Fix.** In the tests only. They wait until every thread has stopped, as those in `takeover.rs` already did. So do the other test in `rings.rs` and the four in `libvirt.rs` that pause a gateway. No limit or check has changed.

**Test.** The same one, which then passed 40 runs of 40 with the main thread at nice 15.

**A wrong guess.** We first suspected `a_host_that_is_still_connecting_has_each_command_refused_when_its_gateway_is_killed`, which pauses the monitors in the same way. It passed 18 runs of 18 with their main threads at nice 15, and is unchanged.
