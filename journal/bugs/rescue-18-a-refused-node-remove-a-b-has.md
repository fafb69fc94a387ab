# rescue-18: a refused `node remove A B` has removed and revoked A, and does not say so

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(broken promise, N59, plain use). `ballast/src/cli/node.rs:205` gives one order for each node, as `declare-lost` does. Make it one order. Run `./refused-remove-removes-some.py`.
