# steps-9: `up` forgets a node that was added while it waited

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class and promise.** Broken promise. P74 and P98.
- **It takes** a degraded local cluster, and `node add` before `up` has announced it. That is the natural cure when a lone survivor keeps `up` waiting.
- **Seen.** `node add` failed with "cannot read cluster.json", yet the node took copies. `up` left it running at its stop, and never started it again, so the cluster did not come back, in 4 of 4 runs.
- **Cause.** `ballast/src/local/up.rs:171` saves the plan that it read at its start, without the lock. Line 229 needs a file that does not exist yet, and so also fails `ballast start`.
- **Fix to try.** Lock and reload the plan before setting `founded`.
- `./up-forgets-a-node-that-was-added.py`

**Fix.** `up` takes the lock and reads the plan again before it announces the cluster. `node add` and `start` leave the list of processes to it until then. A cluster that has never served takes no further node.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
