# field-4: a gateway's twin shared its attachments

**Found by** the independent check of use in the field at 62589170.

**How it showed.** Two gateways with one credential ended each other over 100 times in 30 s, and both wrote one attachment, while `status` said "Healthy".

**Cause.** The leader let any boot end a life that was still renewing its lease.

**Fix.** A boot from another boot of the machine waits until the gateway has been silent for 5 s. A twin with the same boot id cannot be told from a restart, so it serves until the process that it ended comes back, and waits from then on. A new leader lets that happen once more. `status` names either kind.

**Test.** `a_gateways_twin_on_another_machine_is_kept_out_and_named`, which we did not see fail first, and the script, which did.

**Cost.** A hypervisor that reboots in under 5 s waits for the rest of that time.
