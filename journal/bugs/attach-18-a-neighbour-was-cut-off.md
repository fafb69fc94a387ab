# attach-18: a domain's end paused its neighbour on a shared volume

**Found by** the independent check of attachments at 62589170.

**How it showed.** A second domain on the same hypervisor was paused on an I/O error when the first ended.

**Cause.** The bare name had led it through the first one's door, and it was cut off with that.

**Fix.** When a shared volume's door goes, the lane moves its clients of the bare name to the plain door. A gateway whose domain was shut out has none. Leading new clients to the plain door from the start would have needed a new format.

**Test.** `a_domains_end_leaves_its_neighbour_on_a_shared_volume_connected`.
