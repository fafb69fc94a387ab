# forgot-1: a gateway went on flattening a clone after its grant had been withdrawn

**How it showed.** It was found by reading. `volume grant` took a clone from a gateway that was flattening it. That gateway could still read the clone's ancestors and write its bottom layer.
It was also believed if it said that it had finished, after which the clone lost all that had not been copied.

**Cause.** A holder's pass was always good, since the order is refused while a gateway has the volume or a snapshot of it open. But no order waits for a flattening, which the operator has not placed.

**Fix.** A pass needs the grant, whoever holds the export. The leader neither believes such a holder's progress nor asks it to go on, so a gateway that has the grant takes over.
The old one gives the export back at the first refusal. Until then it still counts as a holder, so the parent is kept until every node refuses it.

**Its siblings.** An export or an import opens a snapshot or a volume as any client does, so the order is refused while it runs, and `a_pass_ends_…` and `a_snapshot_s_pass_ends_…` cover the time after.
A diff has no pass, and the grant is checked for each page.

**Tests.** `liars::a_flattening_s_pass_ends_with_its_grant_…` and `nor_is_that_gateway_believed_…`, in the simulator. Both fail without the fix, and there is no other reproducer.

**Cost.** None. A clone that is granted to no gateway is not flattened until it is granted to one, as was already so if the order came first.

**Attacked.** After the withdrawal, the old gateway never gave the export back, or lost power, or the leader restarted. Its pass stayed void, and another gateway finished the flattening.
