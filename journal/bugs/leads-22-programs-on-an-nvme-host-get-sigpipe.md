# leads-22: Programs on an NVMe host get SIGPIPE or EIO if the gateway and its holder are killed together

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** crash. **Takes:** one fault.
- **Promise:** P34. It is ci-5.
- **Seen:** On Linux 6.12 without multipath, some of sixteen readers met each of the two within four kills, in 4 runs of 4. Eight kills of the gateway alone harmed none.
- **Cause:** With both gone, the kernel resets the sockets (`daemon/src/gateway/nvme/holder.rs`).
- **What was tried:** A small program's socket was to outlive its SIGKILL, while the peer sent every 5 ms. With `SO_LINGER` the second send failed, as it did without. Left in a message that only the dead process could read, the socket was collected, and reset after 16 ms. It lasted the whole 15 s only if another process had it.
- **What is left to try:** Only a holder outside the gateway's container can help. A gateway cannot start one there, so the operator would have to run it as a service of its own.
- **Script:** `an-nvme-host-gets-errors-when-its-gateways-container-ends.py`.
