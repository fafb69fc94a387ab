# Verdicts, at d91fd54d

Each rests on one run, unless it gives a count. The finds are in [the report](tools5.md).

| verdict | rows | evidence |
| --- | --- | --- |
| broken | N54, P88 | tools5-1 |
| broken | P78 | tools5-2. A monitor's replacement under its old name held. |
| broken | N56 | tools5-3. `recover-admin` worked three times. |
| broken | N4 | tools5-4. It held with one node down. |
| held | P67 | 92 snapshots under writes and faults were each one moment within their command. |
| held | P70, P71 | Those 92 increments, over 280 round trips of our streams, and 192 diffs in Ceph's format, some cut short. |
| held | P79, N75 | 41 restores against a model. No rename was tried, and the limit of 4,096 was not reached. |
| held | P82 | Volumes grew 126 times and read zeroes there. Ten disks grew with garbage in the new room. |
| held | P58 | Spoilt copies were counted exactly, though their node was down as the scrub began. A lost block failed each scrub until it was overwritten and in no snapshot. |
| held | N90 | `maintenance end --wait` left every group clean, three times. Its other claims were not tried. |
| not checked | P77, P102, P103, P126, N2, N38, N39, N76 | No run was aimed at these. |
