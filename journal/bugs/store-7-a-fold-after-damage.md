# store-7: after damage to the image, a fold destroyed verified blocks

**How it showed.** One bit flipped in the image. The copy was verified, patched and declared complete. After the next checkpoint, 63 of its blocks were damaged.

**Cause.** A fold takes every extent of a page to have it on the same side, and asks only the first. A lost frame can leave them disagreeing. Reads use each
extent's own side, so catch-up found all well. The fold then read the wrong side, and overwrote the right one.

**Fix.** When the image is not intact, opening makes each page's sides agree. An extent that is on the other side first has its checksums read into loose ones,
so that no good block is given up.

**Test.** The report's own, now `damage::a_copy_that_was_verified_after_damage_to_the_image_stays_whole`. It fails without the fix.

**Cost.** One read of a sector for each such extent, once, at the opening after the damage.

**Attacked.** The fix was read, and its test run again. Nothing was found.
