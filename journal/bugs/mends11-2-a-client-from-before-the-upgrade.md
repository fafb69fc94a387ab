# mends11-2: a TCP client from before `upgrade finish` stays anonymous

**Found by** the independent check of the refusals over TCP (mends11).

**How it showed.** A client that had connected in format 8 was lost and replaced in format 9, and overwrote its successor.

**Cause.** Format 8 has no place for its identity, and nothing looked it up again.

**Fix.** The lane keeps the identity to itself, and reports it when the format rises. A reload looks up each connection that is handed over without one.

**Test.** `a-vm-on-tcp-from-0.3-overwrites-its-successor.py`, which failed before the fix.
