# k-71: a revoked admin could have a monitor declared lost

**Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** `monitor declare-lost` and `monitor found` are for when there is no leader, so a monitor that had missed a revocation could ask nobody. Questions were checked only against that monitor's own list.

**Fix.** Both orders take a credential that only the signing key can make, which the command signs for itself. Allowing them only from the monitor's machine would have trusted every local user's revoked credential.
The leader is now asked about the caller of every question too.

**Test.** `a_revoked_admin_cannot_have_monitors_that_missed…` in `operators/keys.rs`, which was written after the fix.

**Cost.** A colleague whose directory lacks `authority.pem` cannot give these two orders. Each question takes one more round of the quorum.

**Still open.** A daemon that has just started serves its metrics to a revoked credential until it has the map. To refuse every scrape until then would silence the alerts just when there is no quorum.
Each daemon could keep the revoked numbers in a file instead. `revoked-reader-scrapes-a-new-daemon.py` is expected to fail.
