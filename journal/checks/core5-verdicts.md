# Verdicts on commit d91fd54d

The finds and figures are in [core5.md](core5.md). "Held" means only that these runs did not break the promise, in the clauses that they reached.
The scripts of the known issues were not run again, so a row that held may still have an open bug.

| verdict | rows | evidence |
| --- | --- | --- |
| broken | N69 | core5-1. It held in 8 runs in which the third member could resume the log. |
| broken | P7, P20, P56 | core5-1 to core5-3. They held in the record. |
| broken | P95 | core5-4, in 3 runs of 3. |
| broken | P47, P48 | core4-4, which is known. They held under a steady leader. |
| held | P8 | A rebuild gave 1.4 and 1.3 times the baseline before it, and the node's return 1.3 and 0.7, at half of the peak. The machine was not quiet, and the repairs were short. |
| held in part | P108 | False claims stopped no monitor, in 4 runs. No node altered a map. |
| not checked | P110 | It needs far more cores and memory. A fiftieth of the fleet started and served. |
| held | P3, P4, P6, P17, P21, P22, P23, P24, P26, P27, P28, P30, P34, N1 | 665,491 recorded answers over NBD, NVMe and vhost, with 138,226 partial and 159,255 spanning requests, and 7,213 unanswered ones. No tunnel was used. |
| held | P19, P38, P44, P46 | The record, and 33 spells of errors on the monitors' disks. |
| held | P67, P68, P69, P70, P71, P82, P93 | The record's 437 images, and 1,095 of odd sizes against a model. |
| held | P1, P2, P5, P9, P10, P11, P12, P13, P14, P16, P18, P25, P29, P31, P32, P33, P35, P36, P37, P39, P40, P41, P42, P43, P49, P50, P51, P52, P53, P54, P55, P57, P58, P60, P61, P62, P63, P64, P65, P66, P72, P73, P74, P75, P76, P79, P80, P86, P91, P92, P94, P96, P98, P99, P101, P103, P112, P113, P115, P116, P117, P118, P119, P120, P121, P122, P125, P129, P131, P136, N4, N6, N7, N10, N12, N13, N14, N15, N35, N36, N45, N46, N47, N53, N57, N59, N61, N62, N75 | The storms and one run of each aimed play of the record. Many rows had only one or two judgements. |
| not checked | P15, P45, P59, P77, P78, P81, P83, P84, P85, P87, P88, P89, P90, P97, P100, P102, P104, P105, P106, P107, P109, P111, P114, P123, P124, P126, P127, P128, P130, P132, P133, P134, P135, N2, N3, N5, N8, N9, N11, N16, N17, N18, N19, N20, N21, N22, N23, N24, N25, N26, N27, N28, N29, N30, N31, N32, N33, N34, N37, N38, N39, N40, N41, N42, N43, N44, N48, N49, N50, N51, N52, N54, N55, N56, N58, N60, N63, N64, N65, N66, N67, N68, N70, N71, N72, N73, N74, N76, N77, N78, N79, N80, N81, N82, N83, N84, N85, N86, N87, N88, N89, N90, N91, N92, N93, N94 | No run was aimed at these. Most lie outside the core. |
