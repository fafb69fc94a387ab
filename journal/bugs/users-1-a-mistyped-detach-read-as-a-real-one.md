# users-1: a mistyped `detach` read as a real one

**Found by** a trial of 524804dc as an operator would use it.

**How it showed.** A detach with a mistyped holder printed "disk is not attached to HOLDER", just as a real one did, and the old VM went on writing.

**Fix.** It says whether anything ended, and who still holds the volume. Its JSON has `ended` and `holders`.

**What we did not do.** It still exits with 0. A detach that a stalled group has failed must be repeated until it succeeds, and by then its attachment has gone, and a successor may hold the volume.

**Test.** `a_mistyped_detach_says_that_it_has_ended_nothing_and_who_holds_the_volume`.
