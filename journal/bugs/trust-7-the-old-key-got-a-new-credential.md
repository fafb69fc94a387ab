# trust-7: replacing the signing key did not shut out whoever had the old one

**How it showed.** During `switch`, the thief ran `credential recover-admin` with the old key, and was still an admin after the last step.

**Cause.** While both authorities were trusted, any certificate of the old one could be traded for one of the new.

**Fix.** There were three ways over, and each is closed. An admin whose certificate the present key has not signed gets nothing signed and makes no token.
The operator has the new key, and `credential renew` uses it. No token works while two authorities are trusted, and `finish` withdraws them all.
A daemon cannot be told from a thief who uses its name, so each name moves once, and a second request revokes what the first was given.

Recording each holder's public key would not have been enough. The thief could have had one recorded before the replacement began.

**Test.** `trust::a_thief_of_the_old_key_keeps_no_credential_of_the_new`. The first reproducer now prints that the thief is shut out.

**Cost.** At `switch`, people's credentials are renewed only by someone who has the new key or a credential from it. A daemon that loses the answer to
that one renewal, or cannot write it down, must be issued a credential by hand.

**Daemons that never ask.** A daemon that the thief had enrolled, or the name of one that was down throughout, still moved over like any other. Nothing that the monitors
know can tell those from members, since until `switch` the thief is as good an admin as the operator. So the operator tells them apart, by putting `switch.secret` on the
cluster's real machines (`daemon/src/switch_secret.rs`). It follows from the new key, so monitors need no copy. A daemon moves only with an HMAC of its name and new public key under
that secret, which is of no use to a thief who poses as a monitor. `trust::nor_one_in_the_name_of_a_daemon_that_never_asks` was the reproducer, and failed before.
This costs one more file to copy, to every machine, once in each replacement. A script that follows the old steps stops at `switch`, and each daemon's log says what it lacks.

Until the last step the thief is an admin in every other way, and can fetch a backup.

**Attacked.** On real processes, `switch.secret` was forgotten. `renew-daemons` named the daemons that lacked it, `finish` was refused and named the file, and a node and a gateway that were
restarted meanwhile served. Once it had been copied, the replacement finished, and a later restore served too. Nothing was lost.
