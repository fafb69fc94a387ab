# field-4: a gateway's twin shares its attachments, and the two end each other for ever

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Broken promise, and a false report. P66, and in effect N13 and P29. P118 rejects a node's twin, and nothing does so for a gateway.
- **It takes** a hypervisor that was cloned with its `/etc/ballast`. openstack.md warns hosts that are made from one image only about their NQN.
- **Seen** in four runs of four. In 30 s one attachment took 128 to 156 writes through the twin, and as many through its own gateway. Its client was disconnected 120 to 143 times. `status` said "Healthy", and the logs' last lines said only that the cluster had ended the gateway's incarnation. No read was stale, among 967 in two other runs.
- **Cause.** A gateway that is told that its place is occupied asks at once to replace the occupant (`gateway/src/session.rs:91`). The leader agrees, though the occupant is alive at another address (`monitor/src/leader/gateways.rs:265`).
- **Elsewhere,** by reading. A real twin has another boot id, so each turn would count as a reboot, and end the attachments of libvirt's domains (`monitor/src/state/attach.rs:197`).
- **Fix to try.** Use the rule of `leader/twins.rs`: a boot from another address waits for 5 s of the occupant's silence, and is otherwise rejected and named by `status`.
- `./a-gateways-twin-shares-its-attachments.py`
