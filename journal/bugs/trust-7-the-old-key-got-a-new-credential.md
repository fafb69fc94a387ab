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

**What is left.** Until the last step the thief is an admin in every other way, and can fetch a backup. A daemon that it has enrolled beforehand, or the name of one that
is down throughout, moves over like any other, and shows in `credential list`.

**Attacked.** `trust::nor_one_in_the_name_of_a_daemon_that_never_asks` shows the remainder, and is expected to fail. No other way over was found by reading.
