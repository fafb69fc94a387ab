# A second process holds the NVMe sockets

**The problem.** The kernel closes a killed gateway's sockets, and they answer the host's next sends with resets. Linux raises SIGPIPE in whichever process it was sending for
([ci-5](bugs/ci-5-linux-raises-sigpipe.md)). Without multipath it also retries each failed send on the same socket until the request fails ([clients-4](bugs/clients-4-a-reset-failed-the-hosts-sends.md)).
We had given up on that, because a second process "would have to take part in reloads and in fencing". The second half was wrong: a process that only discards cannot land a write.
A script that played such a process beside the unchanged gateway took 113 failures in 65 kills to none.

**The design.** Each gateway starts one `ballast-holder`, and sends it each queue's socket together with a pipe. The queue keeps the pipe's other end, its *tether*.
When the tether closes, the holder shuts the socket's sending side and discards what arrives, until the host hangs up or a minute has passed.
So there is no message for "this queue has ended", "the gateway has died" or "the reload lost this queue". The kernel reports all three in the same way.

| option | verdict |
| --- | --- |
| numbered `hold` and `release` messages, and the end of the channel for a death | Not built. The numbers and the channel would have to pass through a reload, and two releases would have to agree on them. A queue that a reload loses would need a third message. |
| a holder for each connection, as vhost has keepers | Not built. A host has up to nine connections to each volume, so 60 disks would need 540 processes. |
| keep the gateway's own lingering beside the holder | Not kept. It did the same work for two seconds, and a host that was slower than that still met resets. |
| start the holder at the first connection | **Built, and failed.** The first test killed the gateway a few milliseconds after its host had connected, before the holder had the socket. |
| **one holder from the gateway's start, and a pipe for each socket** | Chosen. |

A reload hands each tether to the next program. That starts its own holder, sends it the socket, and only then writes a byte to the old pipe, which means "close your copy, and shut nothing".
So some holder has the socket at every moment, no old program stays running, and the only thing that two releases share is that byte. A holder that dies is replaced by the same code.

**Numbers.** Sixteen readers and two writers ran in a guest without multipath. Without the holder, 27 of their runs failed in 12 kills under Linux 6.1.
With it none did, in 12 kills under each of 6.1 and 6.12. The script that had seen 113 failures saw none in the same 65 kills.
The holder keeps 5 MiB resident. Its system calls were traced, and the package's unit allows them all, but it has not been run under systemd itself.

**A wrong guess.** At first a controller that was replaced or out of keep-alives still had its sockets shut both ways, because we took that to be the fence. But the host may only have been paused.
In ten pauses of 11 s, 17 readers died of SIGPIPE and 12 had an error. The fence is really that the lane closes the old queue before it opens a new one, and the lobby can simply order that. In ten more pauses none failed.

**Cost.** One more process for each gateway that serves NVMe, one more descriptor for each queue in the gateway, and two in the holder. No request passes through it.
`linger.rs` went, with its 75 lines and its bound of 1,024 sockets. The holder and its tethers have about 260 lines. The code that starts a process which outlives the gateway is now shared with the keeper.

**What is left.** If the gateway and its holder are killed together, as when their container is, the resets come back. Only Linux can mend that. A gateway that stops in good order still waits
up to 2 s for its holder, for the sake of containers.
A host that is itself paused for over a minute can still meet resets when it wakes.

**An independent attempt** had four writers check their own blocks on Linux 6.1 without multipath. The gateway was killed three times, then during a reload, after a reload, 2 s after its holder was killed, and while its holder was paused.
It was also paused for 8 s. None of 293 passes had an error or a wrong byte. Killing both together was not tried.
