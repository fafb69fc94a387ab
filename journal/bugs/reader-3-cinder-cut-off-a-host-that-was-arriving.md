# Cinder cut off a host that was arriving

This covers reader-3, which broke P106.

**How it showed.** One instance detached a multiattach volume while another on the same host attached it. Both requests succeeded, and the volume no longer allowed the host,
so the second instance could not use its disk. With the two begun within 80 ms of each other, under Cinder's own API and manager, that happened in 28 tries of 30.

**Cause.** The driver counts a host's attachments by their connectors. Cinder records a connector only after the driver has answered, and the driver did not look at the attachments anew.

**Fix.** It reads them from the database, under the volume's lock. If one has no connector, it waits up to 5 s for that.

**Test.** A step in `packaging/cinder/tests/life.py` records the connector late, and was seen to fail without the fix. The race now cuts the host off in none of 30 tries.

**Cost.** A detachment takes 5 s longer while the volume has an attachment that is only reserved, as when an instance is shelved. A database that takes longer than that to record a connector would bring the fault back.

**Attacked.** Under Cinder's own API and manager, one or two instances detached while another attached, on the same host or another, all within 100 ms. The volume allowed exactly the arriving host in all 16 tries.
The cost is wider than is said above: the wait is under the lock that the attachment needs, so in 14 of them the race took 5 s longer for each detachment.
