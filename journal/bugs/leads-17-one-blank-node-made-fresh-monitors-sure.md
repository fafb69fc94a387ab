# leads-17, monitor2-4: monitors that had been installed afresh said that there were no volumes

Found by the independent check of earlier leads at 62589170.

**How it showed.** One node with a blank disk reached them before the old nodes. `volume list` then succeeded with nothing.

**Cause.** The guard ended as soon as any node had joined.

**Fix.** It ends once nodes of two failure domains have shown signatures of this founding ([vouching](../vouching.md)). No data can be stored with fewer.

**Test.** `one_blank_node_does_not_make_fresh_monitors_speak_of_volumes`.

**Cost.** A new cluster takes its first volume only once nodes of two failure domains have joined.

**What is left.** Fresh monitors with blank nodes in two failure domains are a new cluster in every bit, and answer as one.
