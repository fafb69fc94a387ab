# k-71: a revoked admin could have a monitor declared lost

**Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** `monitor declare-lost` and `monitor found` are for when there is no leader, so a monitor that had missed a revocation could ask nobody. Questions were checked only against that monitor's own list.

**Fix.** Both orders take a credential that only the signing key can make, which the command signs for itself. Allowing them only from the monitor's machine would have trusted every local user's revoked credential.
The leader is now asked about the caller of every question too.

**Test.** `a_revoked_admin_cannot_have_monitors_that_missed…` in `operators/keys.rs`, which was written after the fix.

**Cost.** A colleague whose directory lacks `authority.pem` cannot give these two orders. Each question takes one more round of the quorum.

**Metrics.** A daemon that had just started served its metrics to a revoked credential until it had the map. It now answers every credential with 503 until then. `revoked-reader-scrapes-a-new-daemon.py` fails without that.
We had feared that this would silence the alerts when there is no quorum. But all but two go by the monitors' metrics, and a monitor has a map on its disk. A file of revoked numbers would have missed those that were revoked while the daemon was down.
