# Waiting for the host, and a node that only the monitors hear

Three faults from other systems' operators, played on 524804dc. The figures for after are single runs of the same scripts on four cores of a crowded machine.

| fault | before | after |
| --- | --- | --- |
| every node's log is a full pipe, and one node dies | all I/O waited for the 15 s until the pipes were read | the longest request took 19 ms |
| a gateway has half a processor, and one guest writes at depth 1 | throttled in every period, and a quiet guest's p99 from 1.1 to 42 ms | throttled in none of 80, and from 4.9 to 8.4 ms |
| a node gets no datagrams, but reaches the monitors | half of the groups on two copies for ever, and the node "in good standing" | warned of, and rebuilt 11 s after the cut with `rebuild-after` at 5 s |

## The log

Each log has a thread and a queue of 1 MiB. `tracing-appender` does nearly that, but it can be flushed only by ending it, and a gateway must flush before an `exec` that may fail. It also bounds lines and not bytes.
The thread blocks every signal, because a gateway blocks its own only later, and a reload's signal would have killed the process on that thread.
The price is that a process which is killed loses the lines of its last moment. A panic, an exit and an `exec` wait for the queue, unless its log has stalled for half a second.

We read the serving threads for other waits. None looks up a name. Markers, proofs and keepsakes are in shared memory, and the register and the monitors' file have threads of their own.
**One is left:** the second copy of a vhost guest's ledger lies beside its socket, and a lane writes it before it sends the guest's write. That directory is in `/run` unless an operator has moved it to a disk.

## The quota

| option | verdict |
| --- | --- |
| `available_parallelism` | It rounds half a processor up to one, and reads the quota only when asked. |
| Stop whenever there is any quota | A container with eight processors can pay, and would lose a quarter of its speed at depth 1. |
| Stop only once throttled | Every new try costs tenants some periods of 40 ms. |
| **Stop below two processors, and for ten minutes after any throttling** | Kept. One switch in the poller covers lanes, nodes and journals. |

While the count of throttled periods rises, `volume explain` puts the time that no node accounts for down to throttling. With 0.15 of a processor and a guest at depth 16, it named throttling for three of a quiet guest's six slow spells,
and blamed the disks for the others. A request that waits unread in its socket is still not timed, and a throttled node shows only in its metric.

## The node that is left out

The planner now times what groups lack. The clock begins anew only when the node has regained a group, so it runs on through the tries that a cut's expiry causes. It acts only while nobody is making those groups' third copy,
or a slow catch-up would be taken for a failure. It leaves alone the groups that cannot serve, whose old copies may be all that there is.

Such a node is sidelined and then rebuilt, which are two commands that 0.4 applies too. Rebuilding it while it stayed up would have needed a new rule in the state, since being up is what ends a rebuild.
So it stays out until `node readmit`, like any sidelined node that has been rebuilt. The clock is the leader's own, and an election begins it again.

## Smaller things

A drive with sectors over 4 KiB is refused by name, the package raises the table of neighbours, and `status` no longer advises a new disk for every sidelined node.
**Not done:** the vhost front still looks at every queue for each request, which with 256 queues costs a third more at depth 1. It needs a set of the queues that have been kicked, which must survive reloads, takeovers and stops.
