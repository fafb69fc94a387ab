# k-86: a reload disconnects NBD clients that use TLS

**Found by** a reading of the manual and the journal at 62589170.

**How it shows.** The client's connection closes. QEMU with `reconnect-delay` goes on, and loses nothing.

**Cause.** The session's keys and half-read records are inside rustls, which cannot make a connection from saved state.

**What was considered.** The kernel could keep the keys, but the one that we test on has no TLS, so that could not be run. Our own code could take over the records, but it would have to handle any client's key updates and TLS 1.2. A process for each client could hold its session, at the price of a copy of every byte. None was built.

**Test.** `a_reload_keeps_a_client_that_uses_tls` is expected to fail.
