# fold-1: a segment that was trimmed piecemeal could keep its space

**How it showed.** In two tests of the store, a segment's last block is trimmed and its 256 KiB stay in use. In one, the first twin of its checksum page is bad. In the other, a checkpoint folds that page while it is being read.
No data was lost, and no read gave a wrong answer.

**Cause.** Often only the page can tell that a segment has nothing left but holes. It was read once, from the first twin, and the segment was forgotten if those bytes did not match the digest as it stood by then.

**Fix.** The other twin is read if the first fails. If the digest has changed meanwhile, the segment is looked at again. The other three readers of pages (a read, a fold, and the recovery from a damaged image) already took either twin.

**Tests.** `space::a_segment_is_freed_unless_both_twins_of_its_page_are_damaged` and `space::and_though_its_page_is_folded_while_it_is_being_read` both fail without the fix.

**Cost.** One more background read in those two cases.
