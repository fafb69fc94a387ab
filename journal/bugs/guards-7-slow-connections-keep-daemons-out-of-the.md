# guards-7: slow connections keep daemons out of the monitors

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class.** Security. It takes one address that reaches the monitors' cluster port, and no credential.
- **Promise.** P90: no one stranger can shut the others out. `security.md` admits this only of strangers with many addresses, though it advises keeping the ports off untrusted networks.
- **What showed.** One address held 4,200 unfinished handshakes at each monitor, with a byte on each every 3 s. A restarted gateway served nothing for the 34 s that this lasted, and served 0.3 s after they were closed, in 4 runs of 4. Wholly silent connections were not tried. The code drops those after 10 s, and slow ones after 60 s.
- **Cause.** `runtime/src/net/connector.rs:209` drops each new connection while 4,096 attempts stand, whoever has them.
- **Fix.** Have the address that has the most give one up, as `daemon/src/http.rs:142` does.
- **Script.** `slow-connections-keep-daemons-out.py`. It needs 13,000 descriptors.
