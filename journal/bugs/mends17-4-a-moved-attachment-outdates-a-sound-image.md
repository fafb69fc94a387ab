# mends17-4: a moved attachment outdates a sound image

**This bug is open.** [An attempt to break a fix](../checks/mends17.md) found it, and gives its cause and a fix to try. None has been tried yet.

Since the fix of fronts3-7, detaching and attaching a saved domain's volume gets its image refused, though nothing was written. We kept that fix, since the old bug lost data.

**Test.** `leads/a-moved-attachment-outdates-a-sound-image.py` is expected to fail.
