# mends4-1: a migrated guest with no attachment never wrote

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** A domain's volume was unshared, or plugged in again, while it ran. After `virsh migrate` its write waited for `volume confirm`.

**Cause.** A departing domain that had once been attached, and was no longer, was taken for a replaced one.

**Fix.** In format 9 the monitors go by their own record of evictions, which `volume forget-guests` clears. They add to it each departure that they reject, so that its repetition is rejected too.

**Test.** `a_domain_with_no_attachment_frees_its_target_by_departing_unless_it_has_been_replaced`.
