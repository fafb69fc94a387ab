# guards-5: a revoked admin's token admits a gateway

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Security, in plain use.
- **Promise.** N55, and `security.md`: an admin who is revoked by name leaves no token behind.
- **What showed.** An admin was revoked by serial number and then by name. Its token then admitted a gateway, which read a tenant's volume, in 4 runs of 4. Revoking by name alone ended the token.
- **Cause.** `monitor/src/state/members.rs:276` withdraws tokens only if the name still has a certificate that is not revoked.
- **Fix.** Drop that condition, or record each token's maker and end its tokens with any revocation of it.
- **Script.** `revoked-admins-token-admits-a-gateway.py`.
