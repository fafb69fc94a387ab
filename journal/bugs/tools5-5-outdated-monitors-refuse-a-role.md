# tools5-5: outdated monitors refuse a revocation that names a role

**This bug is open.** [An independent check of the operator's tools](../checks/tools5.md) found it in [the fix of tools5-2](tools5-2-monitors-of-0.3-ignored-a-role.md).

**How it shows.** Monitors that a node has shown to be outdated obey only revocations. `credential revoke node-0 --role node` was refused with their complaint, in 2 of 2 runs. It works without `--role`, and did before that fix.
It matters only if the node has a namesake. By reading, a revocation by serial number then still works.

**Cause.** `order_in_role` in `ballast/src/cli/credential.rs` first asks for the status, to learn the format, and outdated monitors refuse that.

**What was tried.** Nothing. The fix of tools5-2 stays, since the old bug cut off a gateway. The command could go by the format in the header of the monitor's refusal.

**Test.** `rescue/a-role-is-refused-by-outdated-monitors.py` is expected to fail.
