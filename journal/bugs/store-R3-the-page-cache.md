# store-R3: without direct I/O, a restart after a failed write trusted the page cache

**How it showed.** It was found by reading, and the reading is right. After a failed write, Linux keeps the pages in its cache and calls them clean. A new process
on a file system that refuses `O_DIRECT` would recover from those pages, flush nothing, and take for durable what the medium lacks.

**Cause.** The cache was dropped only when a running node revived its disk, and not when a disk was first opened.

**Fix.** Every opening drops it, with or without direct I/O.

**Test.** `disks::opening_a_disk_drops_what_the_kernel_has_cached_of_it`, in the runtime's tests, fails without the fix. It shows that clean pages go.
We did not stage the failed write itself on a file system without direct I/O.

**Cost.** None.

**Attacked.** The fix was read, and its test run again. Nothing was found.
