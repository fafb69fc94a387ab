# Telling a twin from a move

**The problem.** A process starts with a node's credential at another address. It is either that node after a move, or a twin, and believing it ends whatever
serves. A twin ended the real node 7 times in 30 s ([identity-2](bugs/identity-2-a-twin-ended-the-node.md)).

| option | result |
| --- | --- |
| believe it after 5 s of silence from the node | It was tried, and the node was never ended. But every quick move waits 5 s, and the twin is told nothing |
| believe it once the map has the node down | Not built. A pause of 170 ms is enough for that verdict. And a leader that hears nobody declares nobody down, so a cluster that was renumbered during a power cut would never start |
| have the newcomer dial the address in the map | Not built. It needs a second kind of link, and fails if only the monitors can reach both |
| **facts first, and silence last** | Chosen. The node was never ended. In the simulator a move takes under 0.5 s after a kill or a stop, and under 6 s after a power cut |

Three facts show that the old process has ended, or is about to: the new one has its address, or holds the lock on its marker, or the old one has said that it is leaving.
One fact shows that it has not: a heartbeat that echoes an inquiry made after the newcomer was first heard. Only a loss of power leaves no sign, so one timer remains.

**The shared link.** A monitor keeps one link for each node, so the two processes push each other off it, and neither can be addressed. An inquiry that is sent when the
newcomer speaks goes to the newcomer. So the leader asks only in reply to a heartbeat, and rejects only in reply to the newcomer's next try.
Each try costs the real node a new link. With a twin that restarted every second, a load of 300 requests a second waited 34 ms at the longest.

**Twice.** The check is made when a node asks to open its disk, since a twin may have the serving node's very disk by another path. It is made again at the boot,
since the real node may have come back in between.

**What is left.** A twin that is left enabled takes the node's place once that has been silent for 5 s, and its disk is then judged as any other. The real node is the twin
from then on. Two machines that have the same address cannot be told apart.

It added `leader/twins.rs`, of 105 lines with three constants, and removed nothing.
