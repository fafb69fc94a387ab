# identity-4: machines behind NAT were taken for one

**This bug is mended, and was never released.** It came with the fix of [identity-3](identity-3-a-renamed-machine-counted-twice.md).

**How it showed.** Three machines had addresses of their own in the cluster, and 10.0.2.15 on their default routes, as guests behind NAT have.
`tree` showed all their nodes on one host, and the cluster was never founded. No setting could part them. An upgraded cluster would have lost its failure domains likewise.

**Cause.** Nodes were united by the address from which their machine would reach the monitors. A node sends nothing from that address, so nothing made it unique.

| option | why not, or why |
| --- | --- |
| count it only if it is near an address of the cluster | A guess at a netmask, and it misses a machine whose monitors are a router away |
| have the monitors say which address they see | A node's links leave from `listen`, so it would need a connection for this alone |
| **list the machine's addresses, and unite only by one on which a node listens** | Chosen. Others dial that address, so no two machines have it, and routes play no part |

**Cost.** Listing needs netlink, which the package's units now allow. A node that is denied it warns, and is known by `listen` and its name.
A machine lists at most 32 addresses, those most like the node's own first. Nothing checks the units under a real systemd.

**Tests.** `machines_with_one_address_behind_nat_stay_apart…` on network namespaces, which failed as above without the fix, and two in `state/machines/tests.rs`.
