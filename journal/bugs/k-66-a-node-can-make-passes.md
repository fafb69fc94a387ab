# k-66: a node can make any gateway's passes

**This bug is open.** **Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** A pass is a keyed hash, and a node needs the key to check it. The package also runs a machine's nodes and its gateway as one user, so one break-in gives the key and a gateway's credential.

**No fix has been tried.** The monitors could sign passes instead. Each request would then carry 64 bytes for 8, or nodes would keep the passes that they have checked, and either is a new protocol on the path of every request.
The same key makes proofs, so those need a key of their own first. A user of its own for the gateway is the smaller half, and needs `join` and the package's upgrade to change the owners of its files.

**Test.** `a_node_cannot_make_a_gateways_pass` in the simulator is expected to fail.
