# guards-7: slow connections keep daemons out of the monitors

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Security. It takes one address that reaches the monitors' cluster port, and no credential.
- **Promise.** P90: no one stranger can shut the others out. `security.md` admits this only of strangers with many addresses, though it advises keeping the ports off untrusted networks.
- **What showed.** One address held 4,200 unfinished handshakes at each monitor, with a byte on each every 3 s. A restarted gateway served nothing for the 34 s that this lasted, and served 0.3 s after they were closed, in 4 runs of 4. Wholly silent connections were not tried. The code drops those after 10 s, and slow ones after 60 s.
- **Cause.** `runtime/src/net/connector.rs:209` drops each new connection while 4,096 attempts stand, whoever has them.
- **Script.** `slow-connections-keep-daemons-out.py`. It needs 13,000 descriptors.

**Fix.** When all places are taken, the address that has the most gives up its oldest to a newcomer from an address that has far fewer. A flood of new connections no longer keeps the thread from the handshakes under way.

**Test.** Its script, which failed before the fix and is now an ordinary test.

**Cost.** A daemon that shares the flood's own address is still turned away, as it is by some 240 addresses together (k-72).
