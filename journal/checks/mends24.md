# An attempt to break the fixes of ci-12, ci-13 and mends23-2

The runs used a debug build with all three fixes, and an earlier debug build with none, on two cores of a busy machine. The fix of mends23-2 was tried under real libvirt.

## Found

- [mends24-1](../bugs/mends24-1-a-forgotten-idle-sharer-takes-its-successors-departure.md): after a restore, a forgotten idle sharer's target overwrites a confirmed write. This is older than the fixes.
- [mends24-2](../bugs/mends24-2-a-restore-misses-a-stranded-sharers-reboot.md): a restore misses a stranded sharer's reboot, and the next migration waits. This is new.
- [mends24-3](../bugs/mends24-3-repair-is-blamed-for-a-slow-disk.md): `volume explain` blames repair for a slow disk. This has become worse.

## ci-13

By reading, the fix cannot lose data. `may_answer` decides only whether a primary repeats a probe or an offer, which it could send before, and no rule for accepting those has changed.
`Peers::tick` drops the debts of nodes that the map has down, so these never count as silent. A node that is down thus goes on asking a peer that is really dead, at the pace of its timers.
The sources of repair still follow the map alone, so repair should not go on in this state. That was not run.

Sixteen clients wrote and read back their own blocks. All three nodes were paused until the monitors had them down, the monitors were killed, and the nodes were resumed.
Then packets were lost: a fifth of the nodes' datagrams, everything for one node for 4 s, or one node's datagrams along with resets of its connections.
In one run with the fix, the monitors then returned while one node stayed cut off from them, and the others went on without it.

No read was wrong in two runs with the fix, of 29,402 writes in all, and every block was right at the end.
**The stall did not show without the fix either,** in four runs. In the two of those that looked, the nodes did hold the map that had them down. So these runs do not show that the fix cures the failure in CI.
With either build, a node's restart while the monitors were dead stopped all writes until they returned.

## mends23-2

Two migrations needed no command if the stranded target's host rebooted after the restore, or if `volume forget-guests` was run. Each was run once.

mends24-1 is close to the case that the fix's page has from reading, but there the old instance is not held until it connects.
In one run the backup was older only than a successful migration, and the domain was then started a second time. Nothing was lost, but the successor's migration was refused for the sake of the source that had long gone. That was not repeated, or compared with the earlier build.

## Not tried

A stranded target that is destroyed before the restore, a backup from the middle of a migration, Cinder, and a slow disk during a rebuild with isolation on.

## Changed tests

The three commits only add tests, and renew the pins of format 9 for one new field. No test has become less strict.
