# An NVMe host waits while its limit saves up

**The problem.** When one command times out, Linux reconnects, and every command that it has queued loses one of its five retries. Without multipath, a backlog that the volume's limit
cannot serve in six timeouts therefore fails ([clients-1b](bugs/clients-1b-a-queue-deeper-than-its-retries.md)). We had written that holding the host back gains nothing, since its requests can be served only
while it is connected. That was wrong. Time in `connecting` costs no retry, and the limit can save up meanwhile. A firewall rule and a long burst showed it: 24 of 48 writes failed without the hold, and none with it.

**The hard part is to know how much to save.** The gateway reads only about 1 MiB ahead of a limit. The rest of the backlog is in the socket, or has not left the host, and is gone when the host gives up.

| option | verdict |
| --- | --- |
| save what the gateway has seen | It is 1 or 2 MiB of 48. Not built. |
| save for full queues | Two queues of 128 commands would hold the host for 256 s, to serve 48 s of writes. Not built. |
| hold four times as long at each timeout | It waits up to five times too long, and cannot tell old commands from new ones, so a busy host would be held ever longer. Not built. |
| serve the backlog on credit, and hold the host afterwards | The simplest, and exact. But a host would be up to 8 GiB ahead of its limit, the volume's other clients would wait for that debt, and a restart of the gateway would forgive it. Not built. |
| raise the volume's burst during the hold | Another client of the volume would spend the savings. Not built. |
| **count the backlog, pay for it in instalments, then serve it** | Chosen. |

1. A queue closes while the limits are holding its commands back. If the gateway had read them all, their cost is known, and step 2 is skipped.
2. The next controller reads each command that the limits leave no room for, adds up its cost and throws it away. After 2 s with nothing more to count, the gateway ends that controller.
   It does not wait for the host's timeout, because some hosts have none.
3. The host's next attempts to connect are held, as [for a stall](bugs/vms-7-a-stall-used-up-the-retries.md), while the cost is charged to the limits, 50 ms of them at a time. Other clients that are waiting get every other turn.
4. Each queue of the new controller has its own savings, and its first commands pass the limits at once.

That uses two of the five retries, whatever the backlog's size. The host is never ahead of its average rate.

**Numbers,** without multipath and with timeouts of 3 s. Each figure is from one run.

| load | before | after |
| --- | --- | --- |
| Linux 6.1, 48 writes of 1 MiB at 1 MiB/s | 23 failed | none failed, and the whole test took 54 s |
| the same writes, in the script that reported the bug | 24 failed | none failed, and they took 50 s |
| Linux 6.12, 80 reads of 4 KiB at 2 a second | 39 failed | none failed, and the whole test took 47 s |

Under a lasting load of 48 writers, 144 MiB at 2 MiB/s should take 72 s. It took 78 s under Linux 6.1, 99 s under 6.12 with multipath, and 141 s under 6.12 with a reload of the gateway during the hold.
No write failed. Five emulated guests shared four cores in those runs, and we did not trace where the time went.

**Cost.** Once a request has timed out behind a limit, all of that host's requests to the volume pause until the backlog is paid for, and then go as one burst. The gateway cannot tell which hosts have multipath, so those pause too.
About 3 s of the limit go unused at each count. A queue that is counting may hold one command, of up to 1 MiB, beyond its volume's allowance of memory.
What has been counted and paid is in the gateway's memory, so a restart or a reload during the hold costs the host two more retries. Two of those in one backlog can still fail it.

There are two new constants: the 2 s of quiet, and the instalment.

**An independent attempt** used Linux 6.1 without multipath, a timeout of 3 s, and 24 writes of 1 MiB at 1 MiB/s, once each. A limit that was raised during the hold freed the host in 2 s. A kill during the hold failed no write.
Three reloads, 6 s apart, failed one write of the 24. That is not mended.

## A host that is too slow to be counted

The test of 48 writes failed once on a crowded machine. With ten copies on four cores it failed 20 times of 20, with 22 to 25 writes lost to errors in the ten that we counted. A trace showed two causes.

- The limits had caught up by the time that the slow host had closed its queues, so the gateway saw no backlog. A half-sent command on a limited volume now counts as one.
- The host sent only 4 to 27 MiB in each timeout, so counts were cut short, and each was thrown away with one of its retries. Now three times such a count is saved up, what is not spent outlasts the next timeout, and only the rest is counted.

Ten of ten copies then passed. Such a host may be held up to three times as long as its backlog needs.
