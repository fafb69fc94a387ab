# leads-8: a replaced VM overwrote its successor on the same gateway (k-61)

**Found by** the independent check of untried leads at 62589170.

**How it showed.** After the gateway's restart a successor wrote, and the old qemu-io reconnected and overwrote that.

**Cause.** A write barred only other gateways.

**Fix.** In format 9 it also replaces its own gateway's lost processes and NVMe hosts. See [replaced-clients](../replaced-clients.md).

**Test.** `a_lost_process_is_refused_once_another_client_has_written_through_its_own_gateway`.

**Cost.** That first write needs the monitors.
