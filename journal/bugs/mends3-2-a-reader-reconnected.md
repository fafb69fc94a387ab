# mends3-2: a reader became a writer by connecting again

**Found by** the independent check of these fixes, at 1d38057c.

**How it showed.** qemu-io read beside a holder. After the detach and a restart of the gateway, its stale write landed.

**Cause.** The fix of k-6 marked only the connection.

**Fix.** In format 9 the monitors remember such a process or NVMe host until it leaves, and name it to its gateway when it returns. A client of NBD on TCP [cannot be recognised](../replaced-clients.md#what-cannot-be-mended).

**Test.** `a_process_that_has_read_beside_a_holder_does_not_write_by_connecting_again`.
