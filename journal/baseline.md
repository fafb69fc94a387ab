# The baseline

**Commit `8c9fb36`** is the first on which a real cluster serves NBD, with TLS, checksums and three durable copies. It
has failover and catch-up, but no gray-failure detection and no speed work. Later commits are measured against it:

    git worktree add ../baseline 8c9fb36 && (cd ../baseline && cargo build --release)
    sudo bench/compare --ballast ../baseline/target/release/ballast      # add --dir DIR for a real disk

`bench/compare` uses only NBD, the command line and `cluster.json`, so the same command measures any commit.

## Beside Ceph 16.2, in one run

One quiet 32-core virtual machine (AMD EPYC). Nine nodes, 16 prefilled volumes, 4 KiB, fio's `nbd` and `rbd` engines,
depth 32 on each volume for the peaks. Three runs of only 3 s each, shown as worst (best). The ratio sets Ballast's worst
against Ceph's median. Ballast's cores include its gateway and monitors. Ceph's leave out librbd, and it ran with
authentication and encryption off.

| disks in memory, 256 MiB volumes | Ballast | Ceph | ratio |
| --- | --- | --- | --- |
| write at depth 1, µs | 399 (346) | 1,679 (1,450) | 0.24 |
| read at depth 1, µs | 204 (200) | 358 (334) | 0.57 |
| writes a second | 137,308 (157,580) | 16,889 (18,262) | 7.6 |
| reads a second | 329,746 (339,896) | 96,662 (110,207) | 3.1 |
| 70% reads, a second | 254,869 (273,021) | 37,051 (43,463) | 6.2 |
| writes for each core | 10,859 (12,337) | 643 (709) | 15.5 |
| reads for each core | 37,583 (38,106) | 4,558 (5,463) | 7.3 |
| 70% reads, for each core | 19,733 (21,116) | 1,432 (1,713) | 12.3 |
| one volume, 70% reads | 104,351 (111,201) | 10,634 (11,328) | 9.2 |
| 1 MiB writes, MiB/s | 773 (903) | 561 (649) | 1.25 |
| 1 MiB reads, MiB/s | 2,568 (2,902) | 4,890 (5,472) | **0.51** |

| one real disk under all nine, 128 MiB volumes | Ballast | Ceph | ratio |
| --- | --- | --- | --- |
| write at depth 1, µs | 831 (791) | 3,850 (2,736) | 0.27 |
| read at depth 1, µs | 309 (293) | 502 (465) | 0.65 |
| writes a second | 31,883 (34,066) | 11,356 (12,664) | 2.7 |
| reads a second | 46,560 (51,472) | 78,269 (95,378) | **0.56** |
| 70% reads, a second | 63,125 (68,772) | 25,332 (26,922) | 2.4 |
| writes for each core | 4,949 (5,179) | 561 (618) | 8.5 |
| reads for each core | 5,849 (6,116) | 4,435 (5,123) | 1.26 |
| 70% reads, for each core | 6,152 (6,390) | 1,306 (1,378) | 4.6 |

Ballast lost two rows. Both are reads, where Ceph may answer from its cache: the data here is far smaller than its
OSDs' memory, and Ballast keeps no data cache. That is a guess, and was not checked on this commit. Ceph's reads for each
core were also about half of what an earlier day's run showed (10,100), which flatters that ratio.

Open loop, 70% reads, p99 in ms, one run of 3 s at each rate. Ceph is behind `qemu-nbd` here, which adds a hop.

| requests a second | 4,000 | 16,000 | 30–32,000 | 60–64,000 | 128,000 | 200,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Ballast, memory | 1.02 | 1.17 | 1.03 | 1.15 | 2.67 | 3.63 |
| Ceph, memory | 4.21 | 11.8 | 1,543 | | | |
| Ballast, disk | 1.86 | 2.90 | 4.88 | 18.6 | | |
| Ceph, disk | 12.1 | 48.6 | 2,590 | | | |

## Incidents

`ballast bench --nodes 9 --prefill --at '0s ...'`: 4,000 requests a second, 70% writes, disks in memory, one short run each.

| fault | write p99 before | during | longest stall |
| --- | --- | --- | --- |
| a node is killed (4 s) | 1.46 ms | 1.53 ms | 60 ms |
| a node is paused (4 s) | 1.28 ms | 241 ms | 348 ms |
| a disk is 50 ms slow (8 s) | 1.17 ms | 91 ms, with 40% of writes over 2 ms | 96 ms |

The last row is the problem that Ballast exists for, not yet touched. The generator's own lateness had a p99 of 0.18 ms
at most in these runs, and is included.
