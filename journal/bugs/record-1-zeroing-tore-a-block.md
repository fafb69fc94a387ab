# record-1: a long write-zeroes tore a block at each seam

**Found by** the independent check of clients' records at 62589170.

**How it showed.** During a write-zeroes with `NO_HOLE` of over 4 MiB that began inside a block, a read saw one block in every 4 MiB half zeroed.

**Cause.** A fill is done in parts, and each part ended 4 MiB after its start, wherever that fell.

**Fix.** Every part but the last ends with a block. All three fronts share that code. The only other place that divides a request inside a block was an NVMe discard whose ranges meet there, and such ranges are now joined.
Ranges of one discard that lie apart in one block are still zeroed one by one.

**Tests.** `each_block_of_a_long_command_is_written_by_one_request`, and `a_discards_ranges_that_meet_inside_a_block_are_one_command`.
