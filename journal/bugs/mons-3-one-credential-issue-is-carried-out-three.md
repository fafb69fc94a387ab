# mons-3: one `credential issue` is carried out three times, and `reinstate` then revives the wrong certificate

The independent check of the monitors at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

**Class:** false report. **It breaks** P84, P133 and N60.

**It takes** one fault that holds the command up for over 200 ms, here a stall of the monitors' disks for 0.5 s.

**How it showed.** One `credential issue gateway gateway-0` puts three certificates on record. The gateway is given the one that the command wrote. It is later revoked to fence it, and reinstated. The command says "gateway-0 is a member again, and reconnects by itself", but the gateway stays shut out, and its log advises the same command. It showed in 3 runs of 3.

**Cause.** It is the mistake of mons-1 in another handler. `certify` draws a serial number and a key at each monitor (`daemon/src/api/members.rs:181` and `202`). The client keeps the first answer, and `reinstate` revives the last certificate (`monitor/src/state/reinstate.rs:28`), which nobody has. By reading, a daemon's ordinary renewal leaves such certificates too.

    ./credential-is-issued-twice.py

**Fix.** All copies of a request get one serial number, and the leader answers a repeat without a new record. See [the design](../signing-keys.md).

**Test.** Its script, which failed before the fix and is now an ordinary test. `copies_of_a_request_for_a_certificate_make_one` was written after it.
