# Verdicts on commit 26b0c632

Of P1 to P136 and N1 to N94, 16 were broken, 131 held, and 83 were not checked. The finds are in [REPORT.md](core2.md).
"Held" means only that these runs did not break the promise. The scripts of the known issues were not run again, so a row that held may still have an open bug.

| verdict | rows | evidence |
| --- | --- | --- |
| broken | P3, P23, P30 | core2-1. Nothing else in 3,109,713 recorded answers. |
| broken | N1 | core2-1, core2-2 and core2-5. |
| broken | N65, N66 | core2-2. |
| broken | P94 | core2-3. |
| broken | P17, P42, P66 | core2-4. |
| broken | P67, P122, N68 | core2-5. No other snapshot was wrong, of 2,458 in the model and those of the storms. |
| broken | P18, P37, P56 | core2-6. |
| held | P4, P6, P7, P15, P20, P21, P22, P24, P25, P26, P27, P28, P46, P58, P59, P136 | The 3,109,713 answers, with 655,540 partial and 757,057 spanning requests, 10,054 unanswered ones and 3,858 spoilt blocks. No tunnel was used. |
| held | P34, P104, P105 | 731,793 answers over NVMe and 419,299 over vhost. Digests and changes to a guest's memory were not checked. |
| held | P35, P36, P38 | 153,666 answers during single faults. |
| held | P1, P2, P5, P43, N6 | 25, 26, 26, 41 and 5 writes that were held back. |
| held | P9, P48, P13, P14, P16, P39, P45, P109, P50, P51 | 33 waits for clean groups under light load, 47,599 answers around a long pause, 561 placements, 2,138 statuses, 1,908 answers without monitors, 39 faults of links and clocks, 46 drains and 7 splits. |
| held | P19, P44, P84 | 6,930 orders under 100 faults of monitors. |
| held | N64 | 33 restarts with up to two bad disks, and 6 runs of `amnesia`. |
| held | P52, P53, P55, P57 | 19,890 answers on full disks, and 145 checks of rotten or lost blocks. |
| held | P68, P69, P70, P71, P82, P91, P92, P93, N57 | 992,884 recorded answers from clones, the model's runs, and 79,936 imported blocks. |
| held | P76, P101, P112, P113, P114, P115, N10, N11, N13, N14, N15 | The storms' reloads, stops, migrations and replacements, judged by the answers. |
| held | P77, P102, N41 | One rolling upgrade from 0.3 under load, and one disk of format 9 that 0.3 left unchanged. Going back, an early `finish` and the package were not checked. |
| held | P10, P11, P12, P29, P31, P32, P33, P40, P41, P47, P49, P54, P60, P61, P62, P63, P65, P72, P74, P75, P79, P80, P86, P98, P99, P103, P116, P117, P119, P121, P125, P126, P129, P131, N2, N4, N7, N12, N35, N36, N38, N40, N45, N46, N47, N53, N59, N61 | One aimed run of `check-promises` each. |
| held | P87, P111, P118, P132, P133, N18, N48, N50, N52, N54, N55, N60, N91 | One spot check each, of one or two clauses. Neither earlier record had checked these. For N91, `status` still blamed two of the three disks (disks-6). |
| held | P73, N78 | Clones 16 deep, and three refusals. The limit of 1,024 snapshots was not checked. |
| not checked | P8, P64, P78, P81, P83, P85, P88, P89, P90, P95, P96, P97, P100, P106, P107, P108, P110, P120, P123, P124, P127, P128, P130, P134, P135, N3, N5, N8, N9, N16, N17, N19, N20, N21, N22, N23, N24, N25, N26, N27, N28, N29, N30, N31, N32, N33, N34, N37, N39, N42, N43, N44, N49, N51, N56, N58, N62, N63, N67, N69, N70, N71, N72, N73, N74, N75, N76, N77, N79, N80, N81, N82, N83, N84, N85, N86, N87, N88, N89, N90, N92, N93, N94 | Many need a quiet machine, a large fleet, QEMU, libvirt or Cinder, or lie outside the core. No run was aimed at the others. |
