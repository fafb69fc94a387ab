# fronts-1: a launcher's end lifted the bar on its VM

**Found by** the independent check of NVMe and vhost-user-blk at 62589170.

**How it showed.** QEMU was handed its vhost socket by a process that then exited. After a takeover the old guest was served again, and overwrote its successor's block.

**Cause.** The end of the process that had called `connect` was taken for the end of the client. A launcher, a forking proxy and a client that forks all break that.

**Fix.** The proof by process is deleted. A bar falls only on the word of an operator, of libvirt's hook, or of the kernel that the machine has booted. Counting the keeper's end too was rejected, since QEMU reconnects when its keeper is killed.

**Test.** `the_end_of_the_process_that_was_lost_on_a_unix_socket_lifts_no_bar`, which replaces the test of the old rule.

**Cost.** A client of a bare name without libvirt needs `volume forget-guests` after a takeover, even if its process has exited.
