# monitor-4a, monitor-4b, layers-11e: the leader's work grew with the snapshots

**How it showed.** With 60,000 volumes of 15 snapshots each, a stranger's NVMe discovery caused 12 elections (monitor-4a). With 30 each, so did one `volume list` or `monitor backup` (monitor-4b).
After 3,500 rollbacks, an open took 0.15 s (layers-11e).

**Cause.** Every listing passed over every snapshot, though its price counted only volumes, and `status` did so twice. Each grant compared all of a volume's ranges of layers with those of each snapshot.

**Fix.** The catalogue keeps the names of snapshots apart, so a listing and `status` cost what they are charged. A snapshot shares a volume's layers up to one fork, which is now found by halving.

**Tests.** `snapshots_hardly_add_to_the_cost_of_a_listing` and `rollbacks_hardly_add_to_the_cost_of_a_grant`. Without the fixes their ratios are about 7,000 and 800, against limits of 30 and 20.
The reproducer of monitor-4a now has no election, and writes wait 0.06 s for a dead node.

Backups and snapshots of the log [were mended later](monitor-4b-encoding-held-up-heartbeats.md).

**Cost.** The monitors' state has another field.

**Attacked.** By reading only: the two tables of names through create, rename and delete, and the search for a fork against every way in which a view is made. Nothing was found.
