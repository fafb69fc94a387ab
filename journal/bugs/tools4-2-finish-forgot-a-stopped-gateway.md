# tools4-2: `upgrade finish` left a stopped gateway behind without a word

**Found by** the independent check tools4.

**How it showed.** A gateway of 0.3 was stopped in good order, as in its hypervisor's reboot. `upgrade status` no longer named it, and `finish` passed. When it started again it was turned away, and its VM had no disk. P102 promises a refusal.

**Cause.** The check left out a gateway that was down and had no volume open, on the guess that it might never run again.

**Fix.** Every gateway counts until it has been revoked, and `upgrade status` names one that keeps `finish` from passing. To count only those with attachments would have missed VMs that use a bare name.

**Cost.** A gateway that was retired and never revoked now needs `--without`, or its revocation.

**Test.** `finish-forgets-a-stopped-0.4-gateway.py`.
