# mends13-3: A machine that had returned is refused

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** A remote client was lost, reconnected and left in good order. Its machine was refused after another had written, in 3 runs of 3.

**Cause.** The fix of mends11-3 cannot tell the lost client from another on its machine. It is kept, since the old bug lost data.

**Fix.** None has been tried. **This bug is open.**

**Test.** `a-machine-that-returned-is-refused.py` is expected to fail.
