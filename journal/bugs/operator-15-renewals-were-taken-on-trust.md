# operator-15, trust-10a and quorum-5: renewals were taken on trust

**How it showed.** `renew-daemons` exited 0 although daemons could not save their new credentials, and the next step of replacing the signing key would have shut them
out (operator-15, trust-10a). A monitor whose clock was two days fast gave every daemon a credential that was not valid yet (quorum-5).

**Cause.** The command counted certificates that had been signed, which comes before their use. And a certificate began a day before its signer's present.

**Fix.** A daemon shows each new credential to the monitors, with a digest of the authorities that it trusts. `renew-daemons` waits for that, and `replace-authority`
refuses a step until every running daemon has shown one of the step before. A daemon that cannot save keeps what it was given and tries the disk again, so it does
not spend its day's renewals. Certificates all begin on one past date, since a beginning protected nothing, and a daemon takes none that ends within a year.

**Tests.** `a_daemon_that_cannot_save_its_credential_is_not_called_renewed_nor_shut_out` and `what_a_fast_clock_has_signed_is_good_at_once` fail without the fix.
In the reproducers `renew-daemons` exits 1 and names the daemons, and with the fast clock every write is answered.

**Cost.** One more order for each renewal. `replace-authority switch` and `finish` need a quorum.

**Attacked.** A daemon still chose between two credentials by their dates, which is [operator2-2](operator2-1-a-new-zeroed-device.md). The first reproducer was run again, and `renew-daemons` exits 1.
