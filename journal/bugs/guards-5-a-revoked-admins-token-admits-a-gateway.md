# guards-5: a revoked admin's token admits a gateway

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security, in plain use.
- **Promise.** N55, and `security.md`: an admin who is revoked by name leaves no token behind.
- **What showed.** An admin was revoked by serial number and then by name. Its token then admitted a gateway, which read a tenant's volume, in 4 runs of 4. Revoking by name alone ended the token.
- **Cause.** `monitor/src/state/members.rs:276` withdraws tokens only if the name still has a certificate that is not revoked.
- **Script.** `revoked-admins-token-admits-a-gateway.py`.

**Fix.** Any revocation of an admin's certificate, by name or by number, withdraws the tokens in the same entry. See [the design](../revocations.md).

**Test.** `any_revocation_of_an_admin…` in the monitor's `quorum/guards.rs`, which failed before the fix, and its script.

**Cost.** Other admins' tokens go too.
