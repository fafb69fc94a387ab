# Independent checks

Each was made on real processes, by a model that had not written the code. A page gives the finds, what held, and the leads that were left.

| check | of |
| --- | --- |
| [core1](core1.md), with its [verdict on each promise](core1-verdicts.md) | replication, the store and the monitors, at 62589170 |
| [clients1](clients1.md) | the fronts, libvirt and Cinder, at 62589170 |
| [tools1](tools1.md) | the operator's tools, at 62589170 |
| [mends1](mends1.md) | the fixes of recovery, merges, trims and vouching |
| [mends2](mends2.md) | the fixes of reloads and the review of holders |
| [mends3](mends3.md) | the fixes of the hook, Cinder's driver and the keys |
| [mends4](mends4.md) | the fixes of the hand-over in a migration |
| [mends5](mends5.md) | the fixes of salvage, and the monitors' shortages |
| [mends6](mends6.md) | the fixes of saved images and bars |
| [tools2](tools2.md) | the operator's tools, at 26b0c632 |
| [core2](core2.md), with its [verdict on each promise](core2-verdicts.md) | replication, the store and the monitors, at 26b0c632 |
| [fronts2](fronts2.md) | the fronts and libvirt, at 26b0c632 |
| [mends7](mends7.md) | the fixes of keys, orders and restores |
| [mends8](mends8.md) | the fixes of markers, trims, rebuilds and salvage |
| [mends9](mends9.md) | the fixes of the hand-over, the hook and Cinder's evacuation |
| [mends10](mends10.md) | the fixes of receipts, vouching and revocations |
| [mends11](mends11.md) | the fixes of clients on TCP, shared volumes' migrations and the gateway's hangs |
| [mends12](mends12.md) | the fixes of last copies and of reports of lost blocks |
| [mends13](mends13.md) | the fixes of copies, processes on TCP and sharers, and five changed tests |
| [mends14](mends14.md) | the last fixes of restores, and a record of requests under faults, at e1314aa9 |
| [changed-tests-2](changed-tests-2.md) | the tests and promises that changed from 26b0c632 to 077f8b46, by reading only. The commits that follow it restore several. |
| [changed-tests](changed-tests.md) | the tests and promises that the first fixes of 0.4 changed, by reading only |
| [contradictions](contradictions.md) | the pages of 0.3 that disagreed, and the bugs that only notes named. The outcomes are our own. |
| [core3](core3.md), with its [verdicts](core3-verdicts.md) | replication, the store and the monitors, at b527a7a2 |
| [fronts3](fronts3.md), with its [verdicts](fronts3-verdicts.md) | the fronts, libvirt and Cinder, at b527a7a2 |
| [tools3](tools3.md), with its [verdicts](tools3-verdicts.md) | the operator's tools, at b527a7a2 |
| [mends15](mends15.md) | the sharers' doors, and Cinder's question to Nova |
| [changed-tests-3](changed-tests-3.md) | the tests and promises that changed from 077f8b46 to 782f54cc, by reading only |
| [mends16](mends16.md) | the fixes of kept parents, receipts, loopback ports and TLS |
| [mends17](mends17.md) | the fixes of the monitors' file, Cinder's driver and the detector |
| [reproducers](reproducers.md) | the scripts of earlier bugs and their controls, as we ran them on ea1e0084 and 37bc1576 |
| [tools4](tools4.md), with its [verdicts](tools4-verdicts.md) | the operator's tools and the package, at 37bc1576 |
| [core4](core4.md), with its [verdicts](core4-verdicts.md) | a record of requests, cold starts, restores and full disks, at 37bc1576 |
| [fronts4](fronts4.md), with its [verdicts](fronts4-verdicts.md) | the fronts, libvirt and Cinder, at 37bc1576 |
| [mends18](mends18.md) | the fixes of sharers and of saved images |
| [mends19](mends19.md) | the fixes of restores, kept parents, joins and repeated writes |
| [changed-tests-4](changed-tests-4.md) | the tests and promises that changed from 782f54cc to f88cd10a, by reading only |
| [rows4](rows4.md), with its verdicts | N3, N66, N69, P87, P90, P95 and P108, at 6189d2b6 |
| [mends20](mends20.md) | the fixes of sharers under Cinder and libvirt, and of a stopping gateway |
| [mends21](mends21.md) | the pacing of checkpoints, a second restore of sharers, and `up`'s reading of disks |
| [mends22](mends22.md) | the last fixes of sharers, hosts' devices, NVMe handshakes, credentials and restored deletions |
| [changed-tests-5](changed-tests-5.md) | the tests and the simulator's checks that changed from f88cd10a to de972f63 |
| [fronts5](fronts5.md), with its [verdicts](fronts5-verdicts.md) | the fronts and libvirt, at d91fd54d |
| [tools5](tools5.md), with its [verdicts](tools5-verdicts.md) | restores, streams, scrubs and credentials, at d91fd54d |
| [core5](core5.md), with its [verdicts](core5-verdicts.md) | a record of requests, disputed blocks, last copies, P8, P95, P108 and N69, at d91fd54d |
| [mends23](mends23.md) | the fixes of late departures, and of roles in revocations |
| [mends24](mends24.md) | the fixes of ci-12, ci-13 and mends23-2 |
| [redesigns-read-1](redesigns-read-1.md) | lanes, backups, joint snapshots, crews and the cold start, from 524804dc to dcb49e2c, by reading only |
| [changed-tests-6](changed-tests-6.md) | the tests, the rigs and the schedule that changed from 524804dc to 228f561d, by reading only |
| [changed-tests-7](changed-tests-7.md) | the tests and checkers that changed from 2634415c to d4d0a464, by reading only |
| [changed-tests-8](changed-tests-8.md) | the mends and checkers from d4d0a464 to ddc46928, by reading only. Its leads are open, but for their sentences |
| [record-after-format-10](record-after-format-10.md) | the record of promises, and new seeds, on 1525296d |
| [driver-and-drives-read](driver-and-drives-read.md) | the driver for Kubernetes, encrypted drives and crews, from 2634415c to f5684e6d, by reading only |
| [pools-read](pools-read.md) | pools and moves, from 2634415c to 6ff68f96, by reading only |
| [redesigns-read-2](redesigns-read-2.md) | fronts, welcomes, resting, the transport and the monitors' own backups, from 2634415c to 6ff68f96, by reading only |
