# tools5-1: a namesake hid a daemon that had not renewed

**Found by** the independent check tools5.

**How it showed.** A gateway had a monitor's name, and was not given `switch.secret` while the signing key was replaced. `renew-daemons` said that all had renewed, and `replace-authority finish` passed.
The gateway was shut out at its next start. That happened in three runs of three, and breaks N54 and P88.

**Cause.** Both commands matched certificates to daemons by name alone, though two roles may share a name.

**Fix.** Both ask `Daemon::holds`, which compares the role too. A message names the role where the name is not enough.

**What is left.** Namesakes share the limit of eight renewals a day. That only refuses a renewal, and says why.

**Tests.** `a_certificate_does_not_count_for_a_namesake_of_another_role`. `rescue/a-namesake-hides-a-daemon-that-has-not-renewed.py` shows it on real processes, and is not in CI.
