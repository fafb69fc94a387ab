# Knowing a machine by more than its name

**The problem.** A renamed machine held two copies of half the chunks ([identity-3](bugs/identity-3-a-renamed-machine-counted-twice.md)). Whatever unites its nodes must keep
clones and the nodes of `ballast up` apart, outlast a reboot, and work on a state of format 7. Only the last of these options was built, and the others were ruled out by reasoning.

| known by | why not |
| --- | --- |
| `join` copying the labels of the nodes beside it | It mends no cluster that exists, and no file that was written by hand |
| `/etc/machine-id` | Clones share it, and so do the nodes of `up` |
| the firmware's UUID | Only root can read it, and containers share it |
| the kernel's boot id, with the network namespace | It was the first choice. But after a reboot each node has the new id before its neighbours do, so the machine splits unless old ids are carried over. And VMs that are cloned with their memory share it |
| the address that a node listens on | It misses a machine whose nodes listen on different addresses |
| that, and the address from which the machine reaches the monitors | Chosen at first. We thought that clones could share neither, but [behind NAT they share the second](bugs/identity-4-machines-behind-nat-were-one.md) |
| **the same, with all the machine's addresses, of which only those count on which a node listens** | Chosen. Clones cannot share those, they outlast a reboot, and format 7 stored them |

`up` gives each node its own loopback address, and such a node lists no other.

**An address can pass to another machine.** A dead machine would then be united with its replacement, and draining the one would drain the other. So if all the nodes at an
address are down when a new one arrives, their address counts for nothing until they are back.

**Whose labels.** The oldest node's. A majority would let two new disks with a mistyped rack outvote the one that was known. Equal names unite hosts, as before, but not racks:
clones that are all called `localhost` would otherwise end in one rack. The result is stored as the node's `host` and `rack`, so nothing that reads those had to change.

**No group may stall** (superseded in part by [leads-29](bugs/leads-29-a-write-on-one-machine.md)). Two things would have stalled one, and a test fails for each if its remedy is taken out.

- A group that new labels have crowded keeps its last member of another domain, and waits if that dies. That is right for an operator's order. Here it would have made a cluster
  less available for having been upgraded, and for ever if it has only two machines. So that rule now goes by the nodes' own labels. The price is that such a group can still
  acknowledge a write on one machine until it has been parted, as it always could. `status` says so, and `ok-to-stop` refuses to bring that about.
- Uniting two hosts can leave too few domains, or too little room in the others. Parting the homes would then fill disks, and refusing to place them would stop every rebuild.
  So homes that are already crowded go on being placed by their labels until the data would fit. Homes that are apart never go back.

**A wrong measurement.** The first trial of an upgrade showed no crowded group a third of a second after the start. Its nodes had been stopped one by one while the monitor ran,
so the old program had already made the missing copies. With the monitor stopped first, 7 and 19 of 128 groups were crowded at the first look in two runs, and none 4 s and 1 s later.

It added `state/machines.rs`, of about 180 lines with no constant or timer.
