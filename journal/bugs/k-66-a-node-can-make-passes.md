# k-66: a node can make any gateway's passes

**This bug is partly open.** **Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** A pass is a keyed hash, and a node needs the key to check it. The package also ran a machine's nodes and its gateway as one user, so one break-in gave the key and a gateway's credential.

**Fix.** The package runs nodes as `ballast-node`. To move the gateway instead would have parted it from its keepers and its files in `/dev/shm`, and a reload cannot change its user.
The package moves the nodes' markers to the new user, so that the restart does not count as a power cut, and undoes it all when you go back to 0.3.

**Tests.** `the_package_holds…` demands three users. [`scripts/check-package`](k-108-the-units-had-never-run.md) shows that neither role reads the other's files.

**Still open.** Whoever breaks into a node, and also has some gateway's credential, reaches every volume. `a_node_cannot_make_a_gateways_pass` in the simulator is expected to fail. These were weighed, and none was built.

| option | what it takes |
| --- | --- |
| The monitors sign passes. | Each request carries 64 bytes for 8, and each node keeps the passes that it has checked. |
| Each node has a key of its own. | A volume needs a pass for each node, which is 12 kB with 1,500, and another whenever one joins. |
| The map names the bearers of every volume. | A clone reads its parent's chunks, so the map would need the tree of clones too. |
