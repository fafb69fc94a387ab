# core4-3: one failed write of its disk ended a monitor

**Found by** the independent check core4.

**How it showed.** A monitor's disk gave errors for a second. The process ended, and without systemd it stayed away.

**Cause.** Any error in writing or opening the state was passed up to `main`.

**Fix.** After an I/O error or a lack of space, the monitor closes its links, rests for 2 s, and executes itself again. At its start it waits for as long as the state fails to open for such a reason. Other errors, such as a wrong path, still end it.
It also drops the file from the kernel's cache before it opens that, as a node does, since after a failed flush the cache has bytes that the disk lacks. No test shows that part.

**The other way.** The writing thread could open the file again and repeat its write. But the disk may have lost more than that write, and only a start checks the state against its marker.

**Test.** `one-failed-write-ends-a-monitor.py`.
