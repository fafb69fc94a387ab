# tools4-1: monitors whose credentials had all ended never returned

**Found by** the independent check tools4. Release 0.3 has it too.

**How it showed.** A cluster renewed its credentials once, and was then off for five years. Every command failed with "certificate expired", `recover-admin` included, though each monitor had the signing key.

**Cause.** A monitor signed its credential again only if it had lost its renewal. It did nothing if the renewal had itself ended, or was kept in the given file.

**Fix.** It signs the credential in use again whenever that has ended and is of its own signing key. The serial number stays, so a revocation still holds. Other daemons need new credentials from the operator, as before.

**What is left.** If the cluster was turned off in the middle of replacing its signing key, a monitor whose credential is of the other key does not sign it. It cannot tell which of the two is out of date. That was not tried.

**Tests.** `a_renewal_that_has_ended_is_signed_again_wherever_it_is_kept`, and `monitors-whose-credentials-have-ended-never-return.py`.
