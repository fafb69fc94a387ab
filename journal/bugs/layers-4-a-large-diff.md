# A large snapshot could not be exported or compared

This covers layers-4.

**How it showed.** On ordinary disks, every diff and export of a volume of 256 GiB failed with "groups of the volume did not answer", in a healthy cluster.

**Cause.** One page of a diff was 256 GiB, which is up to a million pages of checksums, and had to be finished within 6 s. Its progress was then thrown away.

**Fix.** A primary reads in order, begins no more reads after a second, and says where it stopped (`node/src/group/primary/census.rs`). The leader ends the page at the least of those.

**Test.** `slow_disks::a_diff_that_takes_longer_than_a_client_waits_comes_in_pages`, seen to fail without the fix.

**The reproducer afterwards.** Not yet run to its end.

**Cost.** What a group has read beyond the slowest group's stop is read again for the next page. A full export still reads every checksum, though the index would do.
