# disks-2: a full file system ended the monitors, so no volume could be deleted

**Found by** the independent check of disks and shortages at 62589170.

**How it showed.** Sparse disks filled the file system that the monitors shared with them. All three monitors ended after about twenty more orders.

**Cause.** A monitor had no room set aside, and any failure to write its state ended it.

**Fix.** A monitor keeps 4 MiB in a file with no name, and gives 16 KiB of it back whenever a write finds no room. Giving all back at once would have let the nodes take it. When that is spent too, the monitor logs an error and waits. The room is lost when the monitor stops, so one that starts on a full file system has none.

**Test.** `a_monitor_whose_file_system_is_full_goes_on_taking_orders`.

**Cost.** 4 MiB for each monitor.
