# core2-4: once a gateway was unheard, later power cuts had sound disks called old

**Found by** the independent check of the core at 26b0c632.

**How it showed.** A gateway was lost in a power cut, and its only volume was deleted, so `status` no longer mentioned it. After 32 more cuts a sound group asked for a salvage.

**Cause.** While any lane is unheard, a log joins its oldest gaps, and an idle lane's true proof from between them then stops the group.

**Fix.** Nodes and `status` now go by one rule, by which a lane whose volumes have all been deleted is not awaited.
That was not enough, as an independent check showed with the script, which we had not run (mends12-4). The dead lane made each later wait seem as old as its own, so the monitors now drop it when the next wait begins.

**Tests.** The script `power-cuts-stop-a-sound-group.py` failed before. The unit test `a_lane_is_not_awaited_once_…` was written after the fix.

**Still open.** The same happens if `status` does name the gateway, and nobody acts for 32 power cuts. A log of fixed size must then either join gaps or forget one, and to forget one can lose a write.
