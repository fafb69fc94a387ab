# gateway-1: a reload on a full file system ended vhost and the hook's orders

**Found by** a new test of the gateway, `with_its_file_systems_full_guests_come_and_go_on_through_a_reload`, which failed without the fix.

**How it showed.** After the reload nothing listened in the directory of sockets.

**Cause.** The gateway wrote its signpost afresh, and gave the directory up when that failed.

**Fix.** A note that has not changed is not written again.

**What is left.** While `/dev/shm` is full, a crash loses what the gateway keeps there. Only its log says so.
