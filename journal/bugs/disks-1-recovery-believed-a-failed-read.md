# disks-1: recovery believed a failed read, and wrote over its own index

**Found by** the independent check of the store at 62589170.

**How it showed.** A disk failed a few reads in a row as its node started, or gave one wrong bit once. The node wrote a new, empty index and released its journal.
Where that was the last copy, all 8,192 blocks then read as zeroes.

**Cause.** Recovery read everything once, and took whatever did not verify for damage. The same single reading decided that a journal's last batch was torn, that a large entry had rotted,
that a patch had not landed, what a full disk could discard, and that a disk was blank. `node inventory` opens a store in the same way.

**Fix.** Recovery and inspection now run on a device that cannot write, and that remembers each answer (`recover/reading.rs`). If anything is missing, every read is made again after pauses,
and one different answer starts the reading afresh. A header that was misread looks like the journal's end, so that place is always read eight more times, and then the roots.
From format 9 on, a store that still lacks records is not opened at all until each of its groups has a good copy elsewhere, or its node has been declared lost. It is read again meanwhile. An inventory never writes to such a store.
[The decision](../failed-reads.md) has the options, and what is left.

**Tests.** `misreads` in the store's tests opens disks during failed, flipped, garbled and zeroed reads, after every operation of a workload. The simulator now opens every store during such an outage. `damaged.rs` among the operators' tests has a last copy that reads wrongly for longer than any pause.

**Cost.** A start after a crash that tore a write reads the store's records three times, and pauses for 0.11 s. A damaged disk, or one with an unreadable sector among its records, opens 5 s later.
