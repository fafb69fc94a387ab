# promises-11d: write-zeroes with `NO_HOLE` left a hole in part of a block

**How it showed.** After 512 bytes of an unwritten block were zeroed with `NO_HOLE`, block status still called it a hole. The bytes were right, but a later write could fail for space.

**Cause.** The ragged end of a trim must take no space. The primary took any partial write of zeroes for one, with or without layers.

**Fix.** The gateway says which it is, in `Write::Partial`.

**Test.** `zeroing_part_of_a_block_takes_its_space_only_with_no_hole` fails without the fix. It replaces the script that was expected to fail. The first reproducer now finds the block allocated.

**Cost.** A partial write has one more byte on the wire. An ordinary write of zeroes to part of a hole now takes space, as one to a whole block always did.

**Later.** A trim of part of a hole, in a segment that already had its space, still wrote a block of zeroes. That is [gateway3-1](gateway3-small-faults.md).

**Attacked.** By reading only. A write that now leaves a hole also did before, so no bytes can change.
