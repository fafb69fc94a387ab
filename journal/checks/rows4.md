# Seven rows that had no verdict, at 6189d2b6

Each run used the unchanged program, as separate processes in a network namespace of its own, on three cores of a busy machine.
No run lost data or gave a wrong answer, apart from the controls of N66, which are the known issue own-2.

## Verdicts

"In part" means that only the clauses in the evidence were reached.

| verdict | row | evidence | not reached |
| --- | --- | --- | --- |
| broken | N3 | Three commands that exit with 0 under 0.3 now exit with 1. The changelog names two of them. No command, option or JSON field has gone. See [below](#n3). | `init`, `join`, `monitor add`, `monitor restore`, `replace-authority`, the hook, `bench`, `demo`, `verify`, `top`, the HTTP API, and a cluster in mid-upgrade |
| not checked | N69 | We could not make two copies disagree while both pass their checksums. See [below](#n69). In the nearest case, both acting copies had rotted differently while the third member's disk hung. In 3 of 3 runs the read waited for all 10 s with no EIO, and gave the acknowledged bytes within 0.05 s of the disk's return. | a disputed block, and so "changed in neither" |
| held | N66 | All three disks forgot a write and lost their markers. The read waited in 6 of 6 runs: after the gateway's crash, its reload, and the loss of its host 4 s later, each with and without further restarts and three new nodes. See [below](#n66). | a move or split after a deposit, since that group stalled first; the figure of 2 s |
| held in part | P87 | A proxy carried the nodes' datagrams and all links to the monitors and their API. Its 118 MB held neither the tenant's marker nor the volume's name, while one disk held the marker 245,568 times. None of 5,271 reads was wrong. See [below](#p87). | a member that speaks as another; NVMe, which is not encrypted (C30) |
| held in part | P90 | Beside each of six kinds of misuse, a bystander's reads were right, and its slowest write and read together took 0.16 s. An order and a new guest were served each time. No daemon ended, and none passed 70 MiB. See [below](#p90). | a hostile gateway, a vhost guest, an NVMe host past its handshake, strangers with many addresses, and anything longer than about 9 s |
| not checked | P95 | The load average was 69 to 96, and the baseline's p99 ranged from 18 to 68 ms. Three runs of `bystander.py` gave 2.0, 1.2 and 3.3 times the baseline beside a boot storm, 2.4, 0.6 and 1.2 beside a flattening, and 1.6, 0.7 and 2.8 beside a deletion. With no disturbance, six ratios ranged from 0.3 to 1.7. Some figures pass 2, but this noise allows no verdict. own-10 stays open. | a quiet machine |
| not checked | P108 | Both clauses need a node that lies under its own credential, which no interface offers. Two nearby cases are [below](#p108). In one, a single node did stop the monitors, with a claim that was true. | a false claim, and a map that a node has altered |

## N3

The help of 0.3 lists 113 commands, counting groups of commands. All of them and all their options are still there.
We gave the same 154 commands with `--json` to a new cluster of each release: healthy, then with a node, a monitor and a gateway dead, and then with no monitors.
153 gave the same exit status, and their answers lost no field. Eight more commands repeated the one difference, and tried two that the changelog announces.

| command | 0.3 | now | in the changelog |
| --- | --- | --- | --- |
| `volume confirm V --holder TARGET`, while the migration's source is still attached (2 of 2) | 0 | 1 | **No.** It says to detach the source, and to confirm if the source has no attachment, but not that this is refused. The documents of 0.3 do not ask for this use. Without `--holder`, or after the detach, both give 0. |
| `credential revoke NAME`, when two roles have that name | 0 | 1 | Yes |
| `volume create`, with one failure domain up | 0 | 1 | Yes |
| `node inventory` | | It has `serial`, `has_blank_copies` and more kinds of entry in `rewrites.recent`. Some values there are now strings, where there were only numbers and objects. | **No.** The file is meant for `monitor restore`. |

The changelog lists further changes that break scripts, which we did not run. C43 already records that conflict.

## N69

We stopped a cluster cleanly and copied it, wrote different bytes to one block in each copy, and gave one node its disk from the other copy.
The cluster served in none of 12 runs. In the 10 that we looked into, the monitors noticed the other history and stopped, even when they were 20 epochs ahead.
So no scrub ever compared the two blocks.

## N66

The disks were copied, a block was overwritten, and the nodes were killed at once and given the copies.
For the crash the monitors died with the nodes, and for the reload within 0.5 s, so that they could take no deposit.
In the longer runs the gateway stayed away while the nodes restarted twice more without markers, and three nodes joined.
After the crash and the reload, the block's group then moved to a new member and 128 groups split into 256. When the gateway returned, the read still waited, and `health` named the old disks.

With the gateway's proofs deleted and no deposit, the old bytes were served in 3 of 3 runs. So the proofs were the only witness.
With the disks left as they were, the longer run of the crash read the new bytes.

Our first runs of the reload are not counted. Two sent the wrong signal. In three the monitors were already dead, which puts a reload off, and their reads waited too.

## P87

Under load the proxy flipped a bit in 13,996 datagrams, forged 4,751 behind true headers, replayed 9,290 and sent 4,726 to a node chosen at random. It flipped a bit in 183 pieces of TCP streams.
It then replayed all that it had seen: 36,301 datagrams and 78 streams, and after a restart of every node 44,881 and 93.
All 64 blocks still had their last bytes, a volume that had been made and deleted stayed deleted, and a scrub found nothing.

## P90

Each ran for 8 s against three nodes, three monitors and a gateway.

| misuse | how many |
| --- | --- |
| random bytes to a daemon's TCP port, and a random datagram to a node | 23,518 of each |
| idle connections from one address, spread over all ports | 5,001 |
| NBD guests that sent requests with odd kinds, flags, offsets and lengths | 998 |
| guests that asked for 2 GiB and read no reply, up to 200 at once | 341 |
| guests that sent only the start of a write of 32 MiB, up to 200 at once | 345 |
| questions from twelve readers with one read-only credential | 973 |

## P108

- A gateway was cut off from the monitors, and a node was killed while the proxy altered and replayed datagrams. 1,432 requests were answered rightly, the slowest in 0.12 s, and the three live nodes had the monitors' epoch.
- The node with a disk from another copy of the cluster, as under N69, stopped the monitors by itself. The monitors had really signed what it had seen, so this is what N67 and `security.md` describe, though P108 names no such exception.
  The error suggests `credential revoke` for that node. In 2 of 2 runs `status` answered within 0.4 s of that, an order was carried out, and the block read rightly.
