# Two disks of one guest had the same serial number

**Seen.** A guest saw `billing-postgres-prod-data` and `billing-postgres-prod-wal` both as `billing-postgres-pro`, over vhost-user-blk and NVMe, so one link in
`/dev/disk/by-id` stood for two disks. The serial number has 20 bytes, and was made by cutting the name, though names commonly differ at their ends.

| option | why not |
| --- | --- |
| end a long name with the volume's number | It is unique only within one cluster, and a volume that is restored from a backup under its old name would get a new one, which its `fstab` lacks. |
| hash every name | `vm1` is more useful than a hash, and cannot collide. |
| hash every long name, old volumes too | Guests that mount by serial number would not boot after the upgrade. |
| **hash the long names of new volumes** | Chosen. |

**Now.** `Serial::of` keeps a name of under 20 bytes. A longer one gives seven bytes, `+`, which no name has, and 60 bits of its SHA-256. The chance that any two of
60,000 names with one prefix collide is about 2 in 10^9. A name of exactly 20 bytes is hashed too, since it may equal what is left of an old volume's.

The monitors put the serial number in the grant, so both transports show the same one and no token can get into it. A volume that format 7 stored has `has_cut_serial`,
until a rename changes its first 20 bytes, which always changed its serial number. Two old volumes that were alike therefore stay alike until one is renamed.

**Test.** `guests/serials.rs` reads both disks' numbers in Linux, over both transports.
