# trust-4, trust-8, trust-9 and trust-10b: what others could cost a pair that was well

| id | how it showed, and why | fix | test in `transport/tests` |
| --- | --- | --- | --- |
| trust-4 | Peers that stuck one after another each took half of the room that was left, until a process could send nothing. One gateway's lanes did that to every node, or every monitor | At seven eighths of the limit, the heaviest credential is disconnected on all its lanes. What waits for a monitor is outside the sum. Questions about tickets are rationed | `stuck_peers_leave_room…`, `a_gateway_s_stuck_lanes…` |
| trust-8 | A replay of an old stream was answered with a fresh packet. The stranger forwarded that, and was taken for the node | The answer is a kind of its own. It has only the stream's number, is bound to the packet that it answers, and changes no address | `a_replay_does_not_turn…`, `a_replay_is_not_answered…` |
| trust-9 | A hundred silent peers used up the probes, and one lost packet to a healthy peer cost 18 s | Peers that have been silent for half a second wait in a line, with a trickle of their own | `silent_peers_do_not_take…` |
| trust-10b | A lane kept using a ticket that a revoked monitor knew, for as long as the session was busy | It drops all its tickets when a monitor that it has heard from is revoked, and a session gives up its ticket when the node has drawn another secret. Monitors forget the secrets of nodes that are out of touch | `a_lane_refuses_a_secret…` |

These are the first reproducers, and now pass. So do the two for trust-4 on real processes, `turncoat::a_gateways_lanes_cannot…`.

**Cost.** In a deep overload the peer with the longest queue is disconnected, where before only new messages for it were dropped. A process may send 100 more probes a second.
With many silent peers, each is probed less often, and so is given up later. Revoking a monitor costs each process a round trip for tickets. Datagrams have a new kind.

**Attacked.** trust-10b had a hole, trust2-3. A lane that had never heard from the revoked monitor, and had got a node's new ticket before any revocation,
went on accepting the old one. It now remembers such nodes until there is a revocation. `neighbours::and_one_that_was_replaced…` fails without that, and it costs nothing.
The ration of questions about tickets now has a test, in `directory.rs`, which passed. The fixes of trust-4, trust-8 and trust-9 were only read.
