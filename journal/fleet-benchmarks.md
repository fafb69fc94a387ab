# Benchmarks of a fleet that tell the truth

The first run on 128 machines ([where the time goes](where-the-time-goes.md)) collapsed in ways that no local run had shown, and several local figures turned out to be the benchmarks' own.

| what misled | how we knew | now |
| --- | --- | --- |
| `bench/shape` opened every volume again in each step, and allowed 12 s for that | Opening took over 20 s, so the loads were out of step, and each window held others' opening. "Four fifths of a leave's cost is in the gateways" became a third or less with the loads in step | The loads open once, wait at one lock, and run through every phase |
| It called the fleet started when `ballast up` said so | `up` does not wait for the gateways' maps | It serves once a block has been read through every gateway |
| Every link was as fast as memory | The real fleet never started, since the leader's link was full | `--monitor-mbit` |
| Only disks stalled | The real tail came from whole machines that their hosts starved | The phase `stops` |
| Gateways had one lane | The default is up to four, and each took its own map | The default, unless `--lanes` is given |
| Disks of 2 to 8 GiB have journals of 16 to 64 MiB | With 8 MiB a saturated disk's p99 was 122 to 135 ms, and with 256 MiB it was 29 to 31 | Sparse disks of 32 GiB |
| One gateway had the whole load, and nine nodes let it fill its packets | At a real gateway's 2,000 a second a request cost it 96 to 171 µs, and not 62. One lane did 140,000 reads a second with shared packets, and 74,000 without | The rows `gateway-2000`, `apart-2000` and `apart-peak` of `bench/requests` |
| The floor ran minutes apart from the scenes | Three calm windows had a p99 of 51, 30 and 23 ms | `bench/fleet` runs it just before each scene at the same rate, and lightly beside it |

## Choices

- **A packet for each message comes from 192 nodes, and not from a switch.** The first trial had a switch in the transport. That measures a path that no user runs, and would have stayed in the program. The row prints its packets for a request, so one can see how near it comes.
- **The floor does not run at the full rate beside a scene.** It would double the network's load, and neither figure would mean anything. At 100 requests a second it costs little, and meets the same starved machines.
- **Messages are counted in twelve kinds, by their purpose.** The simulator names every variant, but those names change with the protocol, and a metric's labels should not. Twelve counters also fit in the plain struct that the transport already copies out.
- **A sample stands for each role:** 200 processes for their time, and 40 for their messages. A fault that touches few processes is therefore counted roughly. The count of datagrams is the kernel's, and is exact.
- **`bench/fleet` keeps its volumes open through `ballast bench --runs-from-stdin`,** since its scenes differ in rate. Holding them open with a second, idle client would have been less code, but a volume with two connections takes another path in the gateway.
  `bench/shape` has one rate, and so needs nothing that release 0.4's own generator lacks.

## What failed

The first trial of `bench/fleet local` filled the machine's memory. `ballast join` allocates the holes of a disk file, which had gone unnoticed while the files were of 4 GiB. With 32 GiB it needs `--sparse`.
