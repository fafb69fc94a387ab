# mends15-5: a stranded sharer takes its source's departure

**This bug is open.** The independent check mends15 found it.

**How it shows.** A failed migration's target is left running. Its source begins to migrate again, and then so does that target. The source's departure frees the wrong one, which overwrites the shared volume.

**Cause.** A departure frees the domain's latest target, and nothing says where that came from.

**Fix to try.** Have an arrival await a confirmation while another instance of its domain is held.

**Test.** `leads/a-stranded-sharer-takes-its-sources-departure.py` is expected to fail.
