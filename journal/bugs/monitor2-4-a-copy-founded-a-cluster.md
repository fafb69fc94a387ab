# monitor2-4 and monitor3-3: an unused copy of a cluster's directory founded a second cluster, and an old cluster's refusal made no sense

**How it showed.** The directory was copied straight after `init`, as the guide advises. Later every monitor lost its state. The first command from the copy founded an empty cluster,
which answered until a node arrived (monitor2-4). Against a cluster of format 4, every command said only "idempotency-key must be a 64-bit number" (monitor3-3).

**Causes.** Leave to found was a line in `client.toml`, so each copy of the file had it, for ever. The API's answers did not say how old their sender was.

**Fix.**

- The leave is a file beside `client.toml`, which names that file's inode and time of change (`ballast/src/founding.rs`). No copy has those, even in the original's place.
  It lapses after an hour, in case the cluster is founded from elsewhere and the original is never used.
- Without it, only `ballast monitor found` founds a cluster. That asks first, and the error for monitors that have no quorum names it.
- Each answer of the API names the monitor's newest format. A refusal that names none, or one that is too old, is reported as coming from monitors that are too old.

**Tests.** `deploy::nor_does_a_copy_of_the_directory_that_has_never_been_used`, on real processes, failed before, and is the first reproducer. It replaces a test that expected
empty monitors to refuse the order itself, which they cannot, as that is all that a new cluster sees. `a_refusal_by_monitors_that_are_too_old…` is in `api/client.rs`.
Against a cluster of 165251f, commands now say that the monitors are too old, and to use their own program.

**Cost.** A deployment that takes over an hour to its first command, or moves the directory first, has one more step. A `client.toml` that still has the old line is refused until that is deleted.
