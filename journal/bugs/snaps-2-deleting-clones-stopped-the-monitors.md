# snaps-2: deleting clones of a much-cloned volume stopped the monitors

**Found by** the independent check of snapshots at 62589170.

**How it showed.** Deleting 100 of 10,000 clones, each made from a snapshot of its own, stopped every monitor for over 40 s.

**Cause.** Each deletion makes a plan for winning back space, which counted every view for every piece of the layers.

**Fix.** The readers are followed in one sweep. The plans are the same as before, so this needs no format. Each deletion still makes a plan and walks the volume's snapshots, so its time still grows in proportion to their number.

**Test.** `a_plan_for_very_many_views_is_made_at_once`, and `the_sweep_gives_the_plan_that_counting_each_layers_readers_does`.
