# Paths that fail by flow, by form or by order

**The problem.** Faults that other systems' operators have met were played on 524804dc, on real processes in network namespaces with an MTU of 1,500. None lost a byte, but four hurt the transport.
The figures for after are single runs of the same scripts on four cores of a crowded machine, unless they say otherwise.

| fault | before | after |
| --- | --- | --- |
| three of a gateway's six flows lie on a dead link | 90 of 2,999 requests unanswered after 30 s | the longest took 33 ms, and in a second run 78. `status` named the three paths |
| a card loses segmented runs | 1,415 of 1,456 unanswered after 30 s | the longest took 84 ms, and `status` named the paths |
| no monitor, and twenty requests a second | p99 from 6 to 328 ms | from 5.9 to 6.7 ms |
| four links in turn, which lose nothing | a fifth of the datagrams repeated, and 26 to 30 MiB/s | 2%, and 39 MiB/s. One link of the same speed gave 43 |

## Leaving a flow

Bonds and ECMP hash addresses and ports, and each pair of peers had one pair of ports for ever.

| option | verdict |
| --- | --- |
| Spray every packet over many ports | Every request meets the bad link sooner or later, every burst is reordered, and each port costs a system call in each turn. Not built. |
| Each direction picks its own source port, and answers go to the main one | A gateway's stateful firewall drops an answer from a new port. And the end whose acknowledgements are dying is not the one that notices. Not built. |
| Bind the one socket afresh | It moves every peer, so with one flow in eight dead a node with 300 peers never settles. Not built. |
| **Spare ports at the asker, which the node follows** | Both directions change at once, and a firewall sees an ordinary exchange. Release 0.4 already answers to where a packet came from, so no format changes. |

A round trip survives one dead link in eight with a chance of 0.77, and one in two with 0.25. Eight ports would leave a tenth of the pairs stuck in the second case, and sixteen leave a hundredth.
The first three probes after the first no longer back off, or only four ports would be tried in thirty timeouts, where now eight are.

**Silence must move nothing.** On a crowded machine a second probe goes unanswered all the time, and traffic that had spread over several sockets would cost a call for each. So another flow is taken only if its answer shows a gap.
Under three loads that filled four crowded cores, for 12 s, no path had moved, and each daemon had 2 to 5 sockets open. Those close after 30 to 60 s without use.

**What failed.** At first a node followed any packet, probes too. Two nodes that both searched then led each other astray for ever: each probe pulled the other onto a port whose way back was dead, and was news enough
to begin the search again at the first port. The 50th random pattern of dead flows showed it. Now a probe is answered the way it came, and is not followed.

**Links.** We had guessed that TCP would look after itself. With one flow in eight dead for TCP too, nodes were down for 15 s or more in both runs, since a link waits 20 s before it gives up. A shorter limit is what had
[made an overload collapse](overload.md). So a stalled link now sends a bare connect from another port, and is given up only if that passes while its own next try does not. A link that is slow already, or has lately come through a stall, sends none. In two more runs a node was out of its
groups for 2 to 4 s, and once was called down for 1.7 s. **That misses the aim that no group loses a copy.** The detector drops a node that is unheard for 0.4 s, and no test of a TCP flow is sound so soon. It would
take a second link, or heartbeats in datagrams.

In the simulator, with 300 requests a second for 25 s from the onset, no acting set changed:

| fault | p99, against 0.57 to 0.59 ms | the longest |
| --- | --- | --- |
| one flow in eight is dead, two seeds | 0.61 and 0.60 ms | 3.2 and 4.5 ms |
| a quarter of the flows lose 30%, two seeds | 0.64 and 0.64 ms | 4.2 and 5.1 ms |

At first the main flow was given three losses each time that it was tried again, and each search began at the first spare port. The lossy case then had a p99 of 0.97 ms, and after unrelated changes 1.31, which failed its test.
Now it is left at the first loss, for the port that served last.

On real processes behind stateful firewalls, with one flow of datagrams in eight dead, no group lost a copy and the firewalls dropped nothing. The machine was so crowded that p99 was 30 ms before the fault, and 79 ms with it, and the longest request
took 283 ms. In two runs at calmer moments, with TCP's flows dead too, p99 went from 6.2 to 6.5 ms and from 26 to 21, and the longest took 35 and 65 ms. **So the aim of 50 ms is shown only in the simulator.**

With three nodes of 0.4 among six, a new gateway and the new nodes left their bad flows. Two nodes of 0.4 on a dead flow are cut from each other, as before.

## Long packets and runs

The fallback to short packets still joined them into runs. Now a path tries short packets, then long ones singly, and then short ones singly, and the form that passes names the fault.
A run that the kernel refused used to turn runs off for all peers until a restart. It is now sent again singly at once, and nothing is remembered, so `status` has nothing to say of it and the log does. Routes' MTUs are forgotten every 30 s.

Each path learns for itself, at the price of nine lost rounds once a minute. Behind a bad card with 1,500 quiet peers that is about one late request in eighty, so `status` advises `never-segment`.
Two reports had never reached the monitors at all: those of a lane with a courier, and those of the simulator.

## Loss and round trips

A gap was a loss at once. Now it is one after a wait, as in RFC 8985, or on a path that has not reordered, once a packet three later has arrived.
The wait grows when the peer reports bytes that came twice. That count travels as a range that ends at zero, which 0.4 reads as listing nothing. The window is not restored after a needless halving, since it regrows in a hundred round trips.

| the wait, from 50 µs | repeated on the four links |
| --- | --- |
| doubles, up to 6.4 ms | 7%, and 34 MiB/s |
| **fourfold, up to 51 ms** | 2%, and 39 MiB/s |

We had thought 6.4 ms ample. But a link takes a whole run of 64 KiB, which is 5 ms at its speed, and several queue.

Karn's rule alone, to time nothing that was probed for, would have been wrong. The drawn-out acknowledgements were the only way in which a session learned that its peer's answers are slow. So the answer itself is now timed
in that case, unless another question follows first. `Behind`, `KeepRoom`, `Release` and `Consent` were classed as answered, and mostly are not. And a message that would be held while no probe is out now goes as the probe.

## What a healthy request pays

`bench/requests` on 32 quiet cores, for 2 s a row, with the commit before these changes and the one after them in turn. These are µs of processor time for a request, in the order of the runs.

| load | before | after |
| --- | --- | --- |
| the target's | 320, 335, 333, 334 | 334, 348, 367, 321 |
| writes at depth 1 | 667, 724, 725, 678 | 755, 904, 917, 660 |
| writes at the peak | 60, 90, 75, 68 | 78, 75, 79, 66 |
| reads at the peak | 17.4, 18.3, 20.8, 19.2 | 19.2, 17.9, 20.5, 18.6 |

The host was noisy, and these cannot show 2%. The medians are 2%, 18%, 7% and 1% higher, and the best runs are level except at the peak of writes. Packets and wake-ups for a request were the same in the calm runs.

So we counted. Under callgrind, 10,000 questions and answers between two endpoints, optimised but without link-time inlining, took 6,965 instructions each in the transport before, and 7,883 after. With the tests' own network
the difference is 1,716. A write is three such exchanges, so at one instruction a cycle and 3 GHz it pays 1 to 2 µs of its 330, or **about half a percent**. It makes no further system call. That is an estimate: a longer run on a calm host has yet to confirm it.

## What is left

- A node cannot change the flow to a gateway. If the way back dies while an acknowledged request awaits a slow answer, that waits for the gateway's next message or ping.
- Under even loss of several percent on all flows, a path now and then looks worse than the next by chance, and `status` may speak of flows.
- Nothing was tried on a real bond or card.
