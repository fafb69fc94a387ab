# vouching-1: blank or old nodes vouched for monitors that had gone back

The design of [vouching](../vouching.md) admitted it.

**How it showed.** Old monitors listed and made volumes once two nodes that were blank, or had been down all along, had reached them.

**Cause.** Any two failure domains were enough.

**Fix.** Monitors on unproved disks wait for all but one domain, unless nodes of two were up in their state and have proved disks. An operator can end the wait with `node declare-lost` or `trust-disks`.

**Test.** `old_monitors_give_nothing_out_though_nodes_of_two_domains_are_blank_or_as_old` and `after_a_power_cut_they_wait_for_two_missing_domains_until_one_is_declared_lost`.

**Cost.** After a power cut from which two domains do not return whole, no volume opens without an operator. In format 8 the next leader forgets the wait.

**What is left** [cannot be told from a reboot](../vouching.md#what-cannot-be-told), and has a test that is expected to fail.
