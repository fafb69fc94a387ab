# leads-30: three reports of a lost block were wrong

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** `status` named a volume that read rightly, and not the clone that got EIO. `scrub --wait` exited 0 with "3 corrupt, 0 repaired". `flatten --wait --give-up-lost-blocks` failed after 3 s, and the clone was flat after 32 s.

**Cause.** `status` ignored the layer, the scrub failed only for skipped nodes, and the wait gave up at any obstacle.

**Fix.** For `status`, see [rescue-8](rescue-8-a-lost-block-of-a-deleted-parent.md). A scrub that leaves damage fails. That flattening is given a minute for each search.

**Tests.** The script `reports-of-a-lost-block-are-wrong.py` showed all three. The scenario `flipped-thrice` now also demands that its scrub fails.
