# rescue-19: `drain --wait` says "Drained, and safe to remove" after an `undrain`

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

(false report, P50, plain use). The node still acted in 96 groups. `cli/node.rs:184` takes a node that is no longer draining for an empty one, and should fail instead. Run `./drain-calls-a-full-node-safe-to-remove.py`.

**Fix.** "Safe to remove" is printed only from one status in which every group is clean, and each of the nodes is both draining and empty.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
