# guards-8: renew replaced another cluster's credential

**Found by** the independent check of credentials at 62589170.

**How it showed.** `credential renew` turned another cluster's `admin.pem` into one of this cluster.

**Cause.** The guard compared the name and the role, and not the cluster.

**Fix.** It compares all three, for `issue` too.

**Test.** `known_issues/guards/renew-overwrites-another-clusters-credential.py`, which failed at 62589170.
