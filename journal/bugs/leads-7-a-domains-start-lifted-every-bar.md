# leads-7: a domain's start lifted the bar on another client

**Found by** the independent check of untried leads at 62589170.

**How it showed.** A replaced qemu-io wrote through the attachment of a domain that had migrated to its hypervisor.

**Cause.** The hook's word for one domain was taken for all the gateway's lost clients. So it was at a release, which is the second half of k-6.

**Fix.** In format 9 those that can be recognised stay refused. See [replaced-clients](../replaced-clients.md).

**Test.** `a_domains_start_and_end_lift_no_bar_on_another_process`.
