# mends13-3: A machine that had returned is refused

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** A remote client was lost, reconnected and left in good order. Its machine was refused after another had written, in 3 runs of 3.

**Cause.** The fix of mends11-3 cannot tell the lost client from another on its machine. It is kept, since the old bug lost data.

**No fix is possible without that loss.** These two histories give the gateway the same bytes from the same addresses:

1. Machine A's client is lost, returns, writes and leaves. B writes. A new client on A opens the volume.
2. A's client is lost. A tool on A writes and leaves. B writes. The lost client returns, with its old cache.

NBD carries no name of a client, and a new connection has a new port. So either both last clients are served, and B's write is lost in the second, or both are refused. We refuse, which costs one `volume forget-guests`. **This bug is open.**

**Test.** `a-machine-that-returned-is-refused.py` is expected to fail.
