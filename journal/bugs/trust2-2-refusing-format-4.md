# trust2-2: a monitor wrote to the old state that it refused

**How it showed.** On the files of format 4, each monitor refused its state, but `monitor.redb` had changed afterwards, and the message did not say what to do.
A node left its disk alone, but advised an upgrade that no release can make.

**Cause.** Opening a redb file writes to it, and the format was checked only after that. The advice was written for format 3.

**Fix.** A monitor first checks the format on a copy in memory. Disks, state and backups are all refused with the same advice, which is to copy the volumes to a new cluster.

**Test.** `releases::what_format_4_wrote_is_refused_and_left_as_it_is` tries a node, a monitor, an inventory, a restore and `up` on `format-4.tar.xz`, and compares
every file after each. The same steps by hand, before the fix, showed the changed files and the old messages.

Nodes and monitors of each format were also started by hand against a cluster of the other, and a gateway of format 5 against one of format 4. Each link was refused, with a line in the log that names the format.

**Cost.** A monitor reads its file twice at each start.

**Formats 5 and 6** were added to the refusal test later. An independent check found it as strict for format 4, and that each new record is, byte for byte, what had been kept as the release's in that format.
