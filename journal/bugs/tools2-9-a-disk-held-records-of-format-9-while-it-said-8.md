# tools2-9: A disk held records of format 9 while it said 8

**Found by** [the second check of the operator's tools](../checks/tools2.md). It is k-52's gap, in the next format.

**How it showed.** The power failed just after `upgrade finish`, and a restore undid the finish. Release 0.3's `node inventory` took the new records for damage, and afterwards no release found any copy, in 3 runs of 3.

**Cause.** A serving node journalled the map's rewrites at once. It asked for the new format only at its next heartbeat, and got it only with the next checkpoint.

**Fix.** The node asks as it takes the map. The store then writes its standing root again in the new format, and the journal waits for those two writes. Waiting for a whole checkpoint would have stopped every node's writes at once, for seconds on slow disks.

**Test.** `a_disk_says_that_it_has_a_new_format_before_it_holds_any_record_of_that`, which failed without the fix.
