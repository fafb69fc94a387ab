# users-5: a deleted image's space was in no volume's usage

**Found by** a trial of 524804dc as an operator would use it. That hid 588 of its 924 MiB, and a fresh clone reported 0 B shared.

**Cause.** Usage counted only the volume's own layers, and a deleted parent has no name to ask by.

**Fix.** Each ancestor is counted too, and the layers of the snapshot that was cloned are added to `shared`. `total` is still the volume's own layers, so totals can be added up.

**Cost.** A clone's usage takes one more question to each group for each ancestor. That was not measured.

**Test.** `a_clone_counts_what_it_reads_from_its_image_as_shared_even_once_that_is_deleted`.
