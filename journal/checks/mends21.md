# An attempt to break the pacing of checkpoints, and the last changes to restores and to `up`

The runs used a debug build that has abfc105f and lacks 08f30b6c.

## Found

**mends21-1: `volume confirm` can free a replaced sharer in place of the rightful one.** This breaks N25.

A restore forgets a sharing domain whose gateway stays away, so it is started elsewhere. After another backup it is destroyed and started on a third hypervisor, and the monitors are restored again.
The replaced instance's gateway returns first, and both instances are held. Only the rightful one writes, so `status` names only its gateway.
The `volume confirm` that it names frees the replaced instance, whose write then lands. The rightful one still waits, and a second `confirm` fails with "no such attachment".
The note does say to "end the other", but nothing shows where that is.

`leads/confirm-frees-the-wrong-forgotten-sharer.py` showed it in 4 of 4 runs that reached the command. With the replaced instance destroyed first, 2 of 2 passed. So did one run in which its gateway returned last, and one in which the move was a live migration.
Five earlier runs never reached the command: the script read a volume that an absent gateway had had, and such a read rightly waits. It now has a volume for each gateway.
On 37bc1576 the replaced instance's write landed too, in one run and with no command. 0.3 was not tried.

`connect_sharer` puts each forgotten instance at the front of the list, and `free_sharer` takes the last that waits, which is the first that was heard of.
A fix to try is to refuse `confirm` while two such instances are present, and to name both gateways.

## What held

- **0e4470cd and ccc3313e.** Four nodes took 1,943 large requests, 4,247 mixed with trims and 155,000 small ones, a tenth of them reads. Nine times a node was killed and restarted, four times with a blank disk, and seconds later all nodes were killed. No request hung, and every block read back right. The run did not measure whether a journal filled. By reading, a full journal still gives a checkpoint its greatest depth, whatever the clocks say.
- **08f30b6c, by reading only.** It deletes a number only if a node has recorded its deletion, and neither the catalogue nor the forest has it. The nodes' sets of deletions can lack numbers, but never gain any. Numbers that may yet be given out are left alone. No way to delete a live volume was found.
- **8bbf1c97.** `up` refused a disk with one byte in its middle, a disk named twice through a link, and a missing disk, and changed none of the three disks that were compared. `--force` took the first.

## Tests

These commits make no test less strict, except that 8bbf1c97 deletes the script `the-hook-reads-another-domains-pipe.py`, whose bug keeps a unit test.

deaf23f2 was only read. It leaves the checker's rules alone, and a target must still not write before it is forced. To withhold `attach --force` for a replaced source is right, since that order is the operator's word.
It covers a little less: `has_rival` counts any third VM's write that may land, even one that never does, so some rightful targets are now shut down and not forced. How many was not measured.

## Not tried

Slow disks and the smallest disks under the new pacing, a loss of power, and `up` on block devices.
