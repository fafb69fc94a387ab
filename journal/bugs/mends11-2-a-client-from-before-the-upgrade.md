# mends11-2: a TCP client from before `upgrade finish` stays anonymous

**This bug is open.** The independent check of the refusals over TCP (mends11) found it.

**How it shows.** A client that had connected in format 8 is lost and replaced in format 9, and overwrites its successor.

**Cause.** Format 8 has no place for its identity, and nothing looks it up again.

**Fix to try.** Identify each seated connection again once the format rises, and report it.
