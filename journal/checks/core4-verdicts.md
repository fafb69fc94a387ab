# Verdicts on commit 37bc1576

Of P1 to P136 and N1 to N94, 8 were broken, 117 held, and 105 were not checked. The finds are in [core4.md](core4.md).
"Held" means only that these runs did not break the promise. The scripts of the known issues were not run again, so a row that held may still have an open bug.

| verdict | rows | evidence |
| --- | --- | --- |
| broken | P20, P56 | core4-1. They held in every other run. |
| broken | P17, P42, P118 | core4-2. A twin of a serving node was turned away and named, in 3 runs. |
| broken | P46 | core4-3. |
| broken | P47, P48 | core4-4. They held under a steady leader. |
| held | P3, P4, P6, P15, P21, P22, P23, P24, P26, P27, P28, P30, P34, N1 | 4,083,662 recorded answers, with 856,542 partial and 999,006 spanning requests, and 17,196 unanswered ones. No tunnel was used. |
| held | P35, P36, P37, P38 | About 85,000 answers during single faults, in storms that allow only one. |
| held | P9, P14, P16, P18, P19, P45, P50, P62, P76, P109, P112, P113, P114, P115, N10, N13, N14, N15, N57 | The storms and the cold starts. Datagrams were lost and garbled, but not reordered. |
| held | P67, P68, P69, P70, P71, P73, P82, P91, P93 | 3,612 recorded images, clones 16 deep, and a volume of 1 PiB. The limit of 1,024 snapshots was not checked. |
| held | P7, P55, P57, P58, P59, P122, N64, N65 | Rot, scribbles and forgotten writes on one disk, four runs with several old disks, two of `accept-old`, and one weekly scrub. |
| held | P52, P53, P54, P94, P129 | Five aimed runs on full disks, the storms on them, and the check for leaks that ends a storm. |
| held | P79, P103, N75 | 24 restores. |
| held | P64, P65, P60 | Two runs of six floods and a quiet tenant on limited disks. Memory was not measured. |
| held | P96, N62 | Three changes each of a weight and of racks. Homes were counted, and bytes were not. |
| held | P1, P2, P5, P10, P11, P12, P13, P25, P29, P31, P32, P33, P39, P40, P41, P43, P44, P49, P51, P61, P63, P66, P72, P74, P75, P80, P86, P92, P98, P99, P101, P116, P117, P119, P121, P125, P131, P136, N4, N6, N7, N12, N35, N36, N45, N46, N47, N53, N59, N61 | Two or three runs each of the earlier record's plays, of some clauses. |
| not checked | P8, P95, P110 | They need a quiet machine or a large fleet. |
| not checked | P77, P78, P81, P83, P84, P85, P87, P88, P89, P90, P97, P100, P102, P104, P105, P106, P107, P108, P111, P120, P123, P124, P126, P127, P128, P130, P132, P133, P134, P135, N2, N3, N5, N8, N9, N11, N16, N17, N18, N19, N20, N21, N22, N23, N24, N25, N26, N27, N28, N29, N30, N31, N32, N33, N34, N37, N38, N39, N40, N41, N42, N43, N44, N48, N49, N50, N51, N52, N54, N55, N56, N58, N60, N63, N66, N67, N68, N69, N70, N71, N72, N73, N74, N76, N77, N78, N79, N80, N81, N82, N83, N84, N85, N86, N87, N88, N89, N90, N91, N92, N93, N94 | No run was aimed at these. Most lie outside the core. P108 and N69 need a lying node or forged checksums. |
