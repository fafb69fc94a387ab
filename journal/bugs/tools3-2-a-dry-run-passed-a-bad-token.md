# tools3-2: a dry run passed a join whose token was refused

**Who found it.** The independent check [tools3](../checks/tools3.md).

**How it showed.** `join --dry-run` said that a disk would join, with a token that had expired or been withdrawn.

**Cause.** It returned before it had asked any monitor.

**Fix.** It puts a question that the monitors answer only for a token that they know. Release 0.3 has that question too.
A token with no use left, and a name that is taken, still pass. That is tools3-2b, which is open. It needs a new query in format 9 that calls `settled_join`, which has not been tried.

**Test.** `a-dry-run-passes-a-join-that-is-refused.py`. With `taken` it is expected to fail.

**Cost.** A dry run needs a quorum of monitors.
