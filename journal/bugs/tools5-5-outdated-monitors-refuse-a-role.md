# tools5-5: outdated monitors refused a revocation that named a role

**Found by** [an independent check of the operator's tools](../checks/tools5.md), in the first [fix of tools5-2](tools5-2-monitors-of-0.3-ignored-a-role.md).

**How it showed.** Monitors that a node has shown to be outdated obey only revocations. `credential revoke node-0 --role node` was refused with their complaint, in 2 of 2 runs. It worked without `--role`, and before that fix.

**Cause.** The command first asked for the status, to learn the format, and outdated monitors refuse that.

**Fix.** That question is gone. The role is in the request's path, which a monitor of 0.3 does not know.

**Test.** `rescue/a-role-is-refused-by-outdated-monitors.py`.
