# tools1-3: replacing a monitor revokes the gateway of the same name

The first independent check of the operator's tools after 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class:** hang. **It takes** plain use: a monitor that is named after its machine, as `join` names that machine's gateway.
- **Promise:** P78, with the steps of "Replace a monitor" in `deploy.md`.
- **What showed:** `monitor remove NAME` and `credential revoke NAME` both succeeded. The second said only "Revoked 2 credentials", and the running VM's next write had no answer in 20 s (2 runs of 2).
- **Cause:** Names are unique only within a role (`monitor/src/state/members.rs`, `number_of`), and `revoke_holder` and `is_shut_out` go by the name alone. By reading, revoking a dead gateway likewise revokes a monitor, node or admin of that name.
- **Script:** `replacing-a-monitor-revokes-its-hosts-gateway.py`

**Fix.** A name that several roles have is refused until `--role` says which is meant. `reinstate`, `join` and `gateway list` had the same mistake. Such names stay allowed, since clusters have them. See [the design](../revocations.md).

**Test.** `a_name_that_two_roles_have…` in the monitor's `quorum/guards.rs`, which failed before the fix, and its script.

**Cost.** `--role` needs `upgrade finish`. Until then, use serial numbers.
