# rescue-18: a refused `node remove A B` has removed and revoked A, and does not say so

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

(broken promise, N59, plain use). `ballast/src/cli/node.rs:205` gives one order for each node, as `declare-lost` does. Make it one order. Run `./refused-remove-removes-some.py`.

**Fix.** Every command that gives several orders goes through `cli/several.rs`, whose error names those that were carried out. That is `node remove`, both kinds of `declare-lost`, and `volume confirm`, `delete`, `create` and `clone`. One order for all would need format 9, and removing one node changes whether the next may go.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
