# Whole hosts

**The problem.** Someone who runs Ceph tried Ballast, and could not have deployed 100 hosts of 12 disks. Every command took one node. Twelve
joins at once took one port. Replacing the signing key meant 1,300 copies by ssh, three times.

**Names, not new commands.** A `host` and a `rack` command would each have repeated `node`'s verbs. Instead a name may be any of the three, and the
monitors resolve it inside one order. So a drain is judged for the whole host at once, and is never left half done. A name that could mean two things is refused.

**Maintenance is a flag beside sidelining, not a kind of it.** As an operator's sidelining it would have overwritten a verdict on a slow disk, and ending
it would have readmitted that disk. Treating the node as leaving was the other choice, but a leaving node does not follow the log, so it would have
caught up only after the operator had said that it was back. Maintenance has no time limit. One that ran out would start a rebuild at a moment that nobody chose.

**A join is finished when its configuration exists.** That file is written last, and a lock on the directory makes joins take turns. A disk is recognised by
where its link leads, and named by its serial number, since `sda` can be another drive after a reboot. One gap is left: if `join` dies between the monitors'
answer and writing the credential, the name is taken. `status` shows it as never started, and `node remove` frees it.

**Daemons renew on a date in the map.** Asking the monitors every minute would have cost 40 handshakes a second at the target size, to learn nothing. A counter
would not tell a daemon that was down whether it had missed a round. A date can be compared with the credential's own. Clocks differ, so that comparison is made
only at start, and a change that a running daemon sees is always obeyed. Renewal does not revoke the old certificate: that closes links, and the list of revoked
numbers is in every map. The price is that a stolen credential can renew itself, so theft calls for revoking the name.

**`--size 1024` still means bytes,** because scripts pass exact sizes. Below 1 MiB it draws a warning that says how to write MiB.

**The dashboard's heat scale is fixed.** It used to be in multiples of the median disk, which showed one sick disk well and a fleet that was all slow as healthy.
