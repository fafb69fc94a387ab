# tools4-3: a disk was judged by its two ends

**Found by** the independent check [tools3](../checks/tools3.md), as a lead. The check tools4 showed it with an ext4 file system at 1 MiB, where a first partition usually begins.

**How it showed.** `join` took a file for blank that had data only at 100 MiB, and would format it without `--force`. So would `up` and `node add`. P81 promises that no disk which holds anything is used so.
A drive whose partition tables have been wiped by mistake looks just like that, and its file systems can still be recovered.

**Cause.** `Store::inspect` reads the first and last MiB.

**Fix.** Those commands read the whole of a new disk, and name the first byte that is not zero. A file's holes are skipped, and all the disks are read at once. At first `up` read one after another, which kept a cluster on nine slow disks from starting for six minutes. A disk that cannot be read is refused.
A node that starts still judges its own drive by its ends, since that drive has been given to it.

**Other ways.** Samples would be quick, but miss whatever lies between them. To leave `--force` as the only way round the wait would teach operators to use it, and it erases file systems too. So `join --trust-ends` keeps the old check.

**Cost.** A join takes as long as one read of its largest new drive, and so does a dry run. That was not measured on a real drive: at 250 MB/s, 16 TB take 18 hours. The token must last that long. A drive that was cleared with `wipefs` now needs one of the two options.

**Tests.** `a_disk_that_is_blank_only_at_its_ends_is_taken_only_by_order`, and the end of `all_disks_leaves_a_drive_that_is_open_without_a_lock`.
