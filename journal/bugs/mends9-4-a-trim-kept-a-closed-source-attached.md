# mends9-4: a trim kept a closed source attached

**Found by** the independent check of the fixes of copies and hand-overs (mends9).

**How it showed.** A migration had completed on one gateway, a trim waited at the target, and the source's detach was refused.

**Cause.** Only a lane that let the volume go reported that its source had written and closed.

**Fix.** A lane also reports that whenever it is asked about its source. Format 8 has no such message, so the refusal remains until `upgrade finish`, and names the command to run.

**Test.** The script `a-trim-keeps-a-closed-source-attached.py`.

**The second fix** covers format 8. There the report travels as a loss, followed by the answer to a question that nobody has asked, which release 0.3 ignores. The same script failed with `unfinished` before that.
