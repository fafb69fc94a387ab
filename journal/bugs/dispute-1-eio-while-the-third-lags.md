# A disputed block gave EIO while the third member lagged

If two members hold different copies of a block, each with a good checksum, neither is believed until a third decides. A read waited for a third that was down.
But one that was alive and lagging did not count as away, so the block was taken to be good nowhere, and the read got EIO. That broke P20 and P56. No data was lost, and it takes an earlier bug to make two copies differ.

The read now waits for as long as the group has two members and a live holder outside.

`a_read_of_a_disputed_block_waits_for_a_third_member_that_lags` failed before the change.
