# rescue-10: with `trust-disks`, one old disk made the monitors forget a confirmed order

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** One monitor had been down, and another came back from a power cut on an old disk. The two went on, and a grant was gone.

**Cause.** Trust made each monitor as sure of its own disk as a marker does, and such a monitor needs only a bare majority.

**Fix.** Trust counts only for the others' disks. A monitor without its marker must hear half of the monitors besides itself, so some disk that knows an order is heard unless two have gone back. That is what the runbook has always said.

**Test.** `one_old_disk_loses_no_order_though_the_disks_are_trusted`.

**Cost.** After a power cut, two monitors of three wait for the third or for `monitor declare-lost`, even with `trust-disks`. Four of five still go on.
