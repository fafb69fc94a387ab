# guards-3: an old admin's token outlives the replacement

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security. It takes an admin credential of the old key, and a monitor that cannot read its key between `finish` and its own renewal.
- **Promise.** `security.md`: an admin of the old key admits nobody. `deploy.md`: `finish` withdraws every token.
- **What showed.** While a monitor's `authority.pem` was empty, as it is during a copy, the old admin's `token gateway` succeeded. After the whole replacement that token admitted a gateway, which read a tenant's volume, in 4 runs of 4. The script holds the file empty for as long as that command takes.
  With a monitor whose configuration names no `authority` no timing is needed, and it showed in 4 of 4.
  The old admin must first put the two authorities in its own credential's file in the other order. Otherwise the token is accepted just the same, but `join` itself distrusts the monitors (2 runs of 2).
- **Cause.** The check at `daemon/src/api/session.rs:119` passes if the file cannot be read. `ballast/src/deploy/authority.rs:59` withdraws the tokens while the monitors still accept the old key.
- **Script.** `old-admins-token-outlives-the-replacement.py`, also with `keyless`.

**Fix.** While a monitor trusts two authorities, it lets an admin admit others only if it can read a current key. Otherwise the client asks another monitor. See [the design](../signing-keys.md).

**Test.** Its script, which failed before the fix and is now an ordinary test.
