# Verdicts on commit b527a7a2

Of P1 to P136 and N1 to N94, 5 were broken, 157 held, and 68 were not checked. The finds are in [REPORT.md](core3.md).
"Held" means only that these runs did not break the promise. The scripts of the known issues were not run again, so a row that held may still have an open bug.

| verdict | rows | evidence |
| --- | --- | --- |
| broken | P17, P19, N1 | core3-1, which takes rot in a monitor's file. They held under every other fault. |
| broken | P46 | core3-2. |
| broken | P94 | core3-3. |
| held | P3, P4, P6, P7, P15, P20, P21, P22, P23, P24, P25, P26, P27, P28, P30, P136 | 1,058,510 recorded answers, with 222,283 partial and 253,547 spanning requests, and 4,101 unanswered ones. No tunnel was used. |
| held | P34, P104, P105 | 154,857 answers over NVMe and 98,891 over vhost. Digests and changes to memory were not checked. |
| held | P35, P36, P37, P38 | About 30,000 answers during single faults. |
| held | P1, P2, P5, P43, N6, N7 | Between 5 and 40 checks each. |
| held | N8 | No wrong answer over 3,411 short stalls. None was timed to meet a return. |
| held | P9, P13, P14, P16, P39, P42, P45, P48, P50, P109, P76, P101, P112, P113, P114, P115, N10, N11, N13, N14, N15, N57 | The storms and plays, under light load. |
| held | P67, P68, P69, P70, P71, P73, P82, P91, P93 | 656 recorded images, 230,495 answers from clones, and 1,024 snapshots of one volume. Clones 16 deep were not checked. |
| held | P18, P55, P56, P58, P59, N64, N65 | Damaged disks that then had to supply every block alone, 65 aimed reads, and three runs with several old disks. The weekly scrub was not checked. |
| held | P57, N68, N74 | About 17,600 checks beside lost blocks, and four flattenings that gave blocks up. |
| held | P52, P53, P54, N49 | Three runs on full disks. The fullest disk was at 73% and 82% at the first ENOSPC with four and five nodes, and six double deaths left overwrites working. |
| held | P79, P103, N75, N76 | 107 restores and 79 refusals, a rename, a foreign backup and outdated inventories. Imports and a group with nothing left were not checked. |
| held | P78, P134, N43, N92 | 201 steps among monitors, and 501 checks of a ledger. A narrow port at a node or a gateway was named, and one at a monitor was not named but stopped nothing. |
| held | P97 | 41 commands with `--json`. |
| held | N88 | 400 reads beside a slow disk with the monitors paused took at most 9 ms. Extra reads were not counted. |
| held | P96 | A new node that came to hold 23 MiB caused 18 MiB of copying, and so did the drain of 22 MiB. Weights were not checked. |
| held | P81, P100, P107, P120, P124, P127, P130, N5, N9, N63, N67, N70, N71, N72, N73, N77, N79, N82, N83, N84, N85, N86, N87, N89, N90, N91, N94 | One or two aimed runs each, of some clauses. Not checked: lying accusers, alerts, vhost migrations, `--all-disks`, what `--check` changes, and any checker but that of `bench`. |
| held | P10, P11, P12, P29, P31, P32, P33, P40, P41, P44, P47, P49, P51, P60, P61, P62, P63, P65, P66, P72, P74, P75, P80, P86, P92, P98, P99, P116, P117, P119, P121, P125, P129, P131, N4, N12, N35, N36, N45, N46, N47, N53, N59, N61 | One run each of the earlier record's plays. The report's first lead bears on P66, N47 and N53. |
| not checked | P8, P64, P95, P110 | They need a quiet machine or a large fleet, and three shared cores were neither. |
| not checked | P77, P83, P84, P85, P87, P88, P89, P90, P102, P106, P108, P111, P118, P122, P123, P126, P128, P132, P133, P135, N2, N3, N16, N17, N18, N19, N20, N21, N22, N23, N24, N25, N26, N27, N28, N29, N30, N31, N32, N33, N34, N37, N38, N39, N40, N41, N42, N44, N48, N50, N51, N52, N54, N55, N56, N58, N60, N62, N66, N69, N78, N80, N81, N93 | No run was aimed at these. Most lie outside the core. P108 and N69 need a lying node or forged checksums. |
