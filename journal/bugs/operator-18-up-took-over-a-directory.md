# operator-18 and operator-16: `up` spoilt directories that were not its own

**How it showed.** In the directory of a deployed cluster, `up` founded a second cluster under the same key and replaced `client.toml`, so that
commands reported on the wrong one (operator-18). On a cluster of release 0.1 it waited for ever, and 0.1 could then not read its own plan (operator-16).

**Cause.** A directory with no plan counted as empty. Saving a plan dropped the keys that this release does not know. And in a cluster that had served
before, no member's death was a reason to give up.

**Fix.** A directory with `client.toml` and no plan is refused, and a first try that fails removes both. A plan keeps its unknown keys. `up` gives up, with
the monitor's own words, when the last monitor has ended before the cluster serves.

**Tests.** `the_directory_of_a_deployed_cluster_is_not_taken_over` and `a_cluster_that_this_release_cannot_run_is_given_up_and_keeps_its_plan`, in
`operators/up.rs`, fail without the fix. The first reproducer finds `client.toml` unchanged. The second was run with a program of format 4 in place of 0.1:
`up` exits 1, and the older program still serves.

**Cost.** None.

**Attacked.** `up` was run again as a normal user, with no `--disk`, and with one disk zeroed. Each time it served the same data.
