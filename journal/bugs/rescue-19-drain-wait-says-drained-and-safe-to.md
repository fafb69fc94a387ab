# rescue-19: `drain --wait` says "Drained, and safe to remove" after an `undrain`

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(false report, P50, plain use). The node still acted in 96 groups. `cli/node.rs:184` takes a node that is no longer draining for an empty one, and should fail instead. Run `./drain-calls-a-full-node-safe-to-remove.py`.
