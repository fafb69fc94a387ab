# tools1-3: replacing a monitor revokes the gateway of the same name

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** hang. **It takes** plain use: a monitor that is named after its machine, as `join` names that machine's gateway.
- **Promise:** P78, with the steps of "Replace a monitor" in `deploy.md`.
- **What showed:** `monitor remove NAME` and `credential revoke NAME` both succeeded. The second said only "Revoked 2 credentials", and the running VM's next write had no answer in 20 s (2 runs of 2).
- **Cause:** Names are unique only within a role (`monitor/src/state/members.rs`, `number_of`), and `revoke_holder` and `is_shut_out` go by the name alone. By reading, revoking a dead gateway likewise revokes a monitor, node or admin of that name.
- **A fix to try:** Refuse a name that another role has. For clusters that have such a pair, have `revoke` refuse an ambiguous name until a role is given.
- **Script:** `replacing-a-monitor-revokes-its-hosts-gateway.py`
