# attach-16: after a restore, an NVMe host was refused its own attachment

Found by the independent check of attachments at 62589170.

**How it showed.** Connect got "invalid host" for every attachment that was later than the backup.

**Cause.** The holder came back as a hash, and hosts were compared as text.

**Fix.** The monitors and the gateways share one rule, `admits_host`, which also compares the hash. Cinder's forced detach of every host ends such holders too.

**Test.** `an_nvme_host_keeps_an_attachment_that_is_later_than_the_backup`. The change to the driver has no test of its own.

**Cost.** It needs format 9.

**What is left.** A hash does not show that its holder is a host, so the hosts that the volume names may use that token too, until the holder is attached again.
