# An idle group peers when it is next used

## The problem

With [absences](absence.md), a rack's loss and return change no group in the map, but 10,400 groups still peered at once, twice. A single leave and its return cost about 3,600 datagrams.
At the whole shape on one machine a group is written once in ten seconds, so nearly all of that was for nobody.

## The choice

| option | verdict |
| --- | --- |
| An idle group does not follow the map until it is used, as in the first trial | No. Every handler would need to know that its interval may be old |
| **It enters the interval, and only puts off its first message** | Chosen. A delay is something that the network may do anyway, so no rule of safety changes. One message is new, `Lead::Wake`, so it waits for format 10 |
| The primary sends its no-op with the first write, without waiting for reports | It would save the first write a round trip. But a primary that is wrong to think itself a witness would then have an entry that outranks a real write. Not built |
| A consent of two messages, from the position of the log alone | The present one takes four, and works unchanged in a group that is not active. Not built |

A member rests if the interval was begun by a leave, it has taken no entry for 200 ms, it is a complete witness with an empty tail, and it has no repair or damage.
A write, a read that needs peering, a question from the monitors or any other message of the group wakes it, and it wakes the rest. After 30 to 60 s it peers anyway.

- **The news of a leave is passed on only by members that peer.** A resting member may hear of a return half a second late, when it checks in.
- **A new leader must hear that the group is well.** Waking for that would make an election peer half the fleet. To say "active" of the present interval would be false, and a snapshot takes that word to mean that every member has the map.
  So a resting primary reports the last interval in which it was active, and the leader accepts that if only leaves have begun any since.
- **A group with a former holder does not rest.** We missed that, and six of 1,000 seeds then kept a copy for a minute: only an active primary says that it can be let go.
- **A group that has lost a second member is planned,** and a planned interval never rests.

## What it gained

In the simulator, 90 nodes had 300 requests a second for 4 s, and six were killed and started again. Calm was 6,900 datagrams. With absences alone it was 24,900, and with resting 11,500. That is one seed.

At the whole shape, on 32 quiet cores, `bench/shape steady rack --seconds 6 --lanes 1 --disk-size 2G` was run once with absences and resting together. The cores waited 26 s for their host, and steady p99 was 18 ms.

| | before, three runs with default lanes | now | target |
| --- | --- | --- | --- |
| a rack is killed: p50, ms | 113, 16, 78 | 2.4 | |
| the longest wait, s | 4.9, 3.3, 10.1 | **1.4** | 0.7 |
| it comes back: the longest wait, s | | 1.0 | 1.5 |

Where the 1.4 s goes was not traced. The return was slow: the leader had turns of over 100 ms, and took 11 s to boot the 80 nodes. Most had then been down for 10 s and were planned after all, so 8,800 groups were unclean at the end.
A node that is starting now has up to 30 s.
