# k-70: a revocation left what had come of the credential

**Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** The monitors kept no record of where a certificate came from, and a restore forgets those that followed its backup.

**Fix.** From format 9 on, revoking a serial number covers its holder's renewals. Revoking a person's name covers certificates that are on no record, and a daemon puts its own back on record as it starts. See [the design](../revocations.md).

**Test.** `revoking_a_serial_number_covers_its_renewals…` failed before the fix. `a_revocation_by_name_covers_what_a_restore_has_forgotten` was written with it.

**Cost.** To revoke a daemon's old certificate after it has renewed by itself needs `--keep`.

**An admin's aliases.** Format 9 also records which certificate has issued each person's, and revoking an admin by name takes all that descend from its own. It goes by serial numbers, since an alias can bear the name of whoever revokes.
`a_revoked_admin_keeps_no_credential_under_another_name` failed without that. The cost is that colleagues and services which the leaver had set up need new credentials. No guest depends on those.

**Still open.**

- What an admin has issued to daemons stays good. To take it too would cut off every monitor that a leaver had added, and every machine that it had reinstalled. `a_revoked_admin_keeps_no_gateways_credential` is expected to fail.
- By reading, a daemon's certificate that a restore has forgotten, and that no daemon starts with, can be revoked only by its number. Metrics are served to a person's. And a ticket outlives its certificate's expiry.
