# mends9-3: a backup barred another sharer

**Found by** the independent check of the fixes of copies and hand-overs (mends9).

**How it showed.** After one sharer's backup to a file, another on that gateway got `EPERM` for every write.

**Cause.** The fix of k-60 took any large first write for a copy if an older client had ever asked for block status since.

**Fix.** That write must also begin just where the other has read or looked, among its last few requests of that kind.

**Test.** The script `a-backup-bars-a-sharer.py`.
