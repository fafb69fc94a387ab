# tools3-2: a dry run passed a join whose token was refused

**Who found it.** The independent check [tools3](../checks/tools3.md).

**How it showed.** `join --dry-run` said that a disk would join, with a token that had expired or been withdrawn.

**Cause.** It returned before it had asked any monitor.

**Fix.** It puts a question that the monitors answer only for a token that they know. Release 0.3 has that question too.
A token with no use left, and a name that was taken, still passed. That was tools3-2b. A dry run now sends its real application to a route that shares the join's checks, and the leader answers `Query::WouldJoin` from `settled_join`.
It counts the uses that its earlier disks would take, and their names, which the check mends19 found missing (mends19-3). That query needs format 9, so until `upgrade finish` only the token is checked.

**Tests.** `a-dry-run-passes-a-join-that-is-refused.py`, also with `taken`, and `a_dry_run_is_refused_as_its_join_would_be_and_uses_nothing_up`.

**Cost.** A dry run needs a quorum of monitors.
