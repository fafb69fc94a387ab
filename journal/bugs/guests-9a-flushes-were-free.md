# guests-9a: a vhost guest's flushes slowed its whole lane

**How it showed.** A guest that was limited to 10 IOPS sent flushes with chains of 1,022 descriptors, and had thousands answered each second. A neighbour's reads went from 0.1 ms to over 15 ms.

**Cause.** What the gateway answered by itself was charged nothing, and a turn counted requests and bytes but not descriptors.

**Fix.** Flushes and requests for the serial number are charged as refusals are. A turn ends once it has read 1,024 descriptors, which also bounds a volume that has no limit.

**Test.** `vhost_requests_that_the_gateway_answers_itself_count_against_the_limit`. The bound on a turn has no test of its own.

**Afterwards** the reproducer's guest was answered 12 times a second, and its neighbour's median read went from 0.15 to 0.21 ms.

**Cost.** None for a guest that follows the features, since it sends no flush.

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
