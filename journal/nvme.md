# NVMe over TCP

**The problem.** Neither Nova nor os-brick can attach NBD or vhost-user-blk, and both speak NVMe over TCP. It had to keep the promise that
cost NBD a probe: [no write of a former connection lands late](late-writes.md). And it had to be no slower.

## Late writes

Only the last was built.

| option | why not |
| --- | --- |
| NBD's probe | It needs bytes that can be sent early, and a PDU's first byte already says which kind it is. It is also blind behind a proxy. |
| The specification's rule: the host waits out its keep-alive time before it retries | With `--reconnect-delay 1` Linux retries sooner than that. |
| One controller for each path | A failover to a path that is already open is no newcomer, so nothing tells the gateway. |
| **One controller for each host and volume. A new one closes the old one's queues** | |

The price is multipath. To keep Linux from building it across two gateways of a shared volume, every controller has the same number, and
Linux rejects a duplicate. Saying that the subsystem has only one controller would do that too. But Linux then counts each broken
connection against a request's five retries, and a group that stalled for three minutes would give an I/O error. Both facts come from reading Linux; neither was tried.

A host is known by its NQN alone, since Linux may draw a new host identifier at each boot. Two machines with one NQN therefore end each other's controllers.

## Other choices

- **A capsule holds a whole write.** The usual 8 or 16 KiB would cost each larger write a round trip. It would also let a command that waits for
  memory block the data of earlier ones behind it. As it is, the stream is NBD's in all but its headers, and both share the code that reads and writes it.
- **The admin queue stays in the lobby.** Keep-alives are then answered however deep the lane's queues are.
- **Secrets are in a file on the gateway,** and not in the volume. os-brick cannot pass one on, and the monitors' state would have held them.
- **A refusal says whether to retry.** Recent versions of Linux give up for good on one that says no. So a volume that is in use, or a lost quorum, is only *busy*.
- **A reload hands NVMe queues on.** At first it dropped them, which under os-brick's default is a pause of 10 s.

## Speed

`scripts/compare-transports 2 5` with the gateway of 574a660: one volume on nine nodes in memory, a build without LTO, on six cores of a **busy** machine.
Each figure is the median of five alternate runs of 2 s, with the range. The client is ours, in user space, since the machine's kernel has no
`nvme-tcp`. It uses one connection for either transport, and checks every read.

| | NBD over TCP | NVMe | NVMe with both digests |
| --- | --- | --- | --- |
| 4 KiB, depth 1, a read's median in µs | 182 (172 to 254) | 203 (170 to 207) | |
| the same, a write's | 696 (684 to 759) | 712 (688 to 775) | |
| 4 KiB, depth 128, thousands of reads a second | 96 (86 to 102) | 96 (79 to 99) | 95 (90 to 99) |
| the same, 70% reads | 55 (47 to 61) | 56 (52 to 65) | 57 (56 to 59) |
| the same, writes | 45 (42 to 47) | 46 (44 to 48) | |
| 1 MiB, depth 8, reads a second | 1,113 (1,008 to 1,159) | 1,196 (1,043 to 1,202) | 1,163 (1,098 to 1,171) |
| the same, writes | 662 (639 to 764) | 651 (643 to 744) | |
| the gateway's µs for each request, 70% reads | 10.8 (9.6 to 12.1) | 11.1 (9.9 to 12.7) | 10.4 (10.1 to 10.9) |

Every difference is smaller than the range. A quiet machine might show one at depth 1.

**A wrong first result.** NVMe seemed 13% slower at deep 4 KiB reads, and 15% at 1 MiB, yet at 1 MiB its requests were no slower. Rate times latency gave six in flight, where NBD had over seven.
Our NVMe client went on waiting for the rest of a reply while it had requests to send. Given the NBD client's loop, it showed no gap.

## What is left

**Linux logs errors for read-ahead when the gateway is killed.** We added a reader through the page cache to the guest's test, and three deaths of the gateway gave three lines of
`I/O error ... op 0x0:(READ) flags 0x4080700`. Those flags ask the driver to fail fast, so it cancels such a request and does not send it again. The page cache then reads the pages itself,
and the reader saw the right bytes and no error. A target that is dead can do nothing about it. One test reads past the page cache, and allows no such line. Another also reads through it,
and allows only those lines: its reader must get the right bytes and no error.

The fuzz target ran 3.3 million inputs under libFuzzer, and found nothing.
