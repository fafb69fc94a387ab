# guards-14: a revoked new node is told that it was removed

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** False report, in plain use.
- **Promise.** `deploy.md`: `credential reinstate` takes back a node that was revoked only to keep it out for a while.
- **What showed.** A node was revoked between its join and its first start. `reinstate` said that it was a member again. Started once more, it exited with 0 and "this node has been removed from the cluster", while `health` advised starting it, in 4 runs of 4.
- **Cause.** `runtime/src/trust/keyring.rs:153` takes any revoked node that is not in the map for a removed one. The node then keeps a note of that (`daemon/src/node/removal.rs:29`).
- **Script.** `revoked-new-node-is-told-it-was-removed.py`.

**Fix.** A monitor goes by its state's record of removed nodes, and no longer by absence from the map.

**Test.** Its script, which failed before the fix and is now an ordinary test.
