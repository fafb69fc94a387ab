# A large snapshot could not be exported or compared

This covers layers-4.

**How it showed.** On ordinary disks, every diff and export of a volume of 256 GiB failed with "groups of the volume did not answer", in a healthy cluster.

**Cause.** One page of a diff was 256 GiB, which is up to a million pages of checksums, and had to be finished within 6 s. Its progress was then thrown away.

**Fix.** A primary reads in order, begins no more reads after a second, and says where it stopped (`node/src/group/primary/census.rs`). On a busy node each group reads one chunk at a time, so that all can stop soon. The leader ends the page at the least of those.

**Test.** `slow_disks::a_diff_that_takes_longer_than_a_client_waits_comes_in_pages`, seen to fail without the fix.

**The reproducer afterwards.** No page failed. At 48 GiB the diff took 29 s. At the script's own 256 GiB it was still going when the script gave up after 200 s, with a debug build on a busy machine.
So a diff of that size has not yet been seen to end. The reads go at the pace of background work.

**Cost.** What a group has read beyond the slowest group's stop is read again for the next page. A full export still reads every checksum, though the index would do.
