# field-10: NBD does not list the context of changes

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** False report, of a minor kind. No numbered promise covers it. NBD's `proto.md` requires that `NBD_OPT_LIST_META_CONTEXT` with no query return every context that can be chosen, or a wildcard.
- **It takes** `nbdinfo` on a snapshot, or a backup tool that asks before it chooses.
- **Seen** in three runs of three. The list had only `base:allocation`, and `ballast:changed:monday` could be chosen.
- **Cause.** `nbd/src/handshake.rs:338` gives that context only to a query that names it in full.
- **Fix to try.** For a snapshot, list `ballast:changed:` when there is no query, or the query is `ballast:`.
- `./nbd-does-not-list-the-context-of-changes.py`
