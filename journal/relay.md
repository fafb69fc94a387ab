# Fewer packets for each operation: the relay

*Superseded by [transport.md](transport.md).*

The figures here guided decisions. The final ones are in [docs/results/scale.md](../docs/results/scale.md), and the mechanism in
`docs/internals/runtime.md` of commit f130ff7. Relays have since been [replaced by datagrams](transport.md).

## The problem

At 1,500 nodes a machine did 14% of what it does in a small cluster ([scale.md](scale.md)). Ballast's speed comes from
batching on each link, and there each link carries a few messages a second. Counting showed what that costs. On 30 machines with direct
links an operation was 7.3 packets and 3.9 wake-ups of nodes, though the protocol needs only 4.8 messages for it. The rest were commit
notices, pings for late answers, and TCP's acknowledgements, which have nothing to ride on. The busiest machine's network thread was at 100%,
while half of the cores were idle.

## Options

| option | what it could give | fate |
| --- | --- | --- |
| fewer messages | 4.8 packets, and their acknowledgements | done, and small: below |
| datagrams, sent and received in batches | 4.8 packets: at best half as much again, with our own congestion control to write | not built, on that arithmetic |
| fewer peers for each node | by estimate, batching comes back only at about ten peers, where a rebuild has a twentieth of the sources | not built |
| one connection between two machines | less than a packet | **kept** |

## Why the relay is a short cut and not a tunnel

The first sketch carried each link's TLS stream through the relays. Streams must not lose a byte, so that needs a window for each, or one
paused node stops its machine. It needs opening and closing, to carry the news of a death. And a relay that restarts breaks every link of its
host, which looks like fifty deaths. We did not build it.

The protocol already tolerates lost, repeated and reordered messages, and the simulator has always tested that. So the link stays, as the
proof of identity and of life, and sealed parcels go beside it with no promise at all. What a relay cannot pass on, it gives back. That leaves no
flow control, no handshake and no credential in it. The price is that every link is still made, so a cold start is no cheaper; crossed dials still leave
two for most pairs, which now mostly stand idle.

Two details were found by thinking, before any test:

- A trunk that announced its host could be claimed by anyone. Using only trunks that one has dialled oneself would double the packets, as
  acknowledgements would again travel alone. Dialling *from* the listening port cures both: the address is the name, and crossed dials are one connection.
- If one end closes a link during a cut, the other may not hear, since it no longer writes there. Its parcels would vanish for minutes. So
  a daemon gives back a parcel for a link that it has closed, and the sender finds out from TCP.

## What it gave

1,500 nodes on 30 machines of 8 cores, one cluster, with only the relays changed between rows. Single runs of 5 s, at about commit `8a0047c`,
with the pings already thinned out ([overload.md](overload.md)).

| | in flight from each machine | operations a second | packets for each | nodes' µs for each | relay's | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| direct links | 512 | 216,000 | 7.26 | 218 | | 598 ms |
| a relay that never rests | 512 | 607,000 | 2.50 | 120 | 37 | 124 ms |
| rests up to 1 ms (kept) | 512 | 660,000 | 0.75 | 106 | 21 | 68 ms |
| up to 3 ms | 512 | 647,000 | 0.76 | 100 | 20 | 59 ms |
| up to 3 ms | 1,536 | 965,000 | 0.42 | 71 | 14 | 137 ms |

We expected a small cluster to lose by it, and it gained: 15 nodes went from 20,000 to 27,700 a second for each machine. So the relay raised the bar
that the large cluster is measured against. Where a packet is cheap it gains nothing: 160 nodes in network namespaces on eight cores of a busy machine
did 60,000 a second with relays and 69,000 without. That is why it is optional.

## Commit notices

A write's last two messages tell the backups that it has committed. Among 65,536 groups there is seldom a next entry to carry that. Now a notice
on which at most two blocks hang waits up to 150 ms for any other message to the same node (`8a0047c`). Reads by the writer's own gateway bring the commit point
with them; only another gateway's read of that block, at a backup, pays a round trip more.

| 72 nodes in six namespaces, direct links, three runs | at the next tick | waiting |
| --- | --- | --- |
| packets for each operation, at 9,000 a second | 6.8 to 7.3 | 6.0 to 6.5 |
| the nodes' µs for each | 447 to 494 | 419 to 468 |
| packets, at 1,200 a second | 10.9 to 11.9 | 9.7 to 11.4 |
| the nodes' µs | 820 to 967 | 849 to 1,005 |

It saves an eighth of the packets under load. When nearly idle it saves no processor time: the notice goes alone in the end, and the node
has kept ticking meanwhile. We did not measure it at nine nodes' peak, where every link is busy and notices were already batched.

## What failed

**Alternate turns** (`825ceb0`, removed in `1fc1e34`). At the peak a write waits for eight relay turns, so we had a busy relay read its trunks in one turn
and its daemons in the next, expecting a prompt answer to leave in half the time. With 180 nodes in five namespaces the median wait at 50,000 a second was 13 to 18 ms, against
13 to 15 without; the peak was 71,000 to 90,000, against 72,000 to 80,000. With a rest after each half the round was probably just longer. A try on 20 machines showed nothing,
as one of them was losing half its processor time to its host.

**Preallocated disks in memory.** These virtual machines take 45 s to touch 16 GB for the first time, and the first run ended before it had measured
anything at 1,500 nodes. Hence `join --sparse`.

## What the last runs showed

On quiet hosts, 1,500 nodes did 85 to 97% of what 15 do for each machine. But the first set was made when the hosts were crowded: an operation cost the nodes 190 µs where it had cost 106, and some machine was always losing several cores. That was a
harder test than we had meant, and it found three things that are not cured.

**Falling back is the wrong answer to overload.** We made a relay give parcels back after 80 ms of silence, thinking of one that is paused or dead. A machine that is merely behind
looks the same. In one such run its relay dropped to 18% of a core while its packets rose from 13,000 to 48,000 a second, and requests waited 26 s. The cure is probably to fall back only when the link is
seen to do better, or for pings alone at first. (It was neither: [starved-host.md](starved-host.md).)

**The leader is not behind a relay**, on purpose, so that it can judge a host whose relay is sick. But then everything that 1,500 nodes tell it is a packet each, and in a cold start that was 78,000 a second. Our
first guess was the primaries' repeated questions to members that lacked the map. Those now back off (`0fe9107`), and the start took 130 s where it had taken 275; but the monitors were also moved to machines
of their own in between, so we do not know what that change gave. We did not find out which messages the 78,000 are; we guessed at complaints, and [were mostly wrong](collapse.md).

**A script that gives up must also stop what it started.** Ours timed out on a load that was still waiting for answers, and began the next on the same volumes. The first then reported 418 wrong answers, very likely the second's data. The test that replaced it, with one load and
everything else the same, passed; but it ran on quiet hosts, so it does not show that the crowded ones' stalls lose nothing.
