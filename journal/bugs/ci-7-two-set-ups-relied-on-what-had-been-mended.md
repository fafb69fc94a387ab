# ci-7: Two set-ups relied on what had been mended

**Found by** CI.

**How it showed.** `no_other_client_writes_through_a_running_domains_attachment` could not open its second tool. Seed 953 could not create the volume of its last phase.

**Cause.** The first test's tools were one process, which is now refused once it has been lost and the guest has written (k-61). In the seed, earlier faults still held up the monitor's links to three nodes of four, so the order was carried out and rightly not confirmed (k-64).

**Fix.** Each tool is a process of its own, and is still connected as the gateway is killed. The seed accepts that one answer, and only while some link is held up. Its timing and checks are the same.

**Test.** Those two.
