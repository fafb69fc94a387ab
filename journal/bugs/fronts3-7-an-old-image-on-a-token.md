# fronts3-7: an old image was restored onto an operator's attachment

**Found by** the third independent check of clients and connectors (fronts3).

**How it showed.** A domain whose disk had a token was saved, restored, wrote, and was restored again from the same image.

**Cause.** The hook left such disks wholly to the operator.

**Fix.** Their saves are recorded as a reader's are, so an image fits until the volume is next written. `volume confirm` now vouches for an image while such an attachment stands.

**Test.** `leads/an-old-image-is-restored-onto-a-token.py`, which failed in that check.

**Cost.** Such a domain's first write after a restore needs the monitors.
