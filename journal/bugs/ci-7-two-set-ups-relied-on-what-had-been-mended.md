# ci-7: Two set-ups relied on what had been mended

**Found by** CI.

**How it showed.** `no_other_client_writes_through_a_running_domains_attachment` could not open its second tool. Seed 953 could not create the volume of its last phase.

**Cause.** The first test's tools were one process, which is now refused once it has been lost and the guest has written (k-61). In the seed, earlier faults still held up the monitor's links to three nodes of four, so the order was carried out and rightly not confirmed (k-64).

**Fix.** Each tool is a process of its own, and is still connected as the gateway is killed. The seed accepts that one answer, and only while some link is held up. Its timing and checks are the same.

**Test.** Those two.

**Two more followed.** `a_guest_on_vhost_user_blk_migrates_live_to_an_attachment` hung, since its source has no attachment and its end no longer frees the target (mends4-7). It now gives `volume confirm`, so it demands less service.
`questions_that_wait_for_stalled_groups…` created a volume with no node up (k-64), and now changes a setting.

**An [independent reading](../checks/mends13.md)** found that last test slightly weaker, since its order is about no volume. So is the seed's set-up, since any link that is held up excuses it.
