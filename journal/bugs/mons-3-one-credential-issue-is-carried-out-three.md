# mons-3: one `credential issue` is carried out three times, and `reinstate` then revives the wrong certificate

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Class:** false report. **It breaks** P84, P133 and N60.

**It takes** one fault that holds the command up for over 200 ms, here a stall of the monitors' disks for 0.5 s.

**How it showed.** One `credential issue gateway gateway-0` puts three certificates on record. The gateway is given the one that the command wrote. It is later revoked to fence it, and reinstated. The command says "gateway-0 is a member again, and reconnects by itself", but the gateway stays shut out, and its log advises the same command. It showed in 3 runs of 3.

**Cause.** It is the mistake of mons-1 in another handler. `certify` draws a serial number and a key at each monitor (`daemon/src/api/members.rs:181` and `202`). The client keeps the first answer, and `reinstate` revives the last certificate (`monitor/src/state/reinstate.rs:28`), which nobody has. By reading, a daemon's ordinary renewal leaves such certificates too.

**Fix to try.** Derive the serial number and the key from the caller, its idempotency key and the public key, so that all copies are one order. Have `reinstate` prefer the latest certificate whose use is on record.

    ./credential-is-issued-twice.py
