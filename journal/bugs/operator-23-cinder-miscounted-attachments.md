# operator-23, operator-R and trust-10c: Cinder's attachments, and smaller faults

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| operator-23 | uploading an attached volume from its instance's own host cut the instance off | the upload is no attachment, and ended the connection that the two shared | an attached volume is uploaded from a temporary clone |
| operator-R | two attachments of one host, deleted together, left that host allowed | Cinder forgets each only after the driver has answered, so each saw the other | the driver watches for 15 s, and cuts the host off once no attachment is left |
| operator-R | `ok-to-stop` ignored the monitors' quorum for a host named as its one node | the name was taken for the node's | a name that is also a host's or a rack's means the machine, unless it is written `node=NAME` |
| operator-R | the steps for a new signing key or monitor left Cinder out | the page did not name it | it does |
| trust-10c | under `up`, anyone could read a monitor's state | the file took its mode from the umask | it is made with mode 0600 |

The last part of operator-R, `up --disk`, is [with the other disks](operator-7-disks-were-taken-by-name.md).

**Tests.** Two more steps in `packaging/cinder/tests/life.py`, `a_host_that_is_named_as_its_one_node_is_still_needed_for_the_quorum`, and
`only_its_owner_can_read_a_monitors_state`. Each fails without its fix. The reproducer of operator-23 finds that the host stays.

**Cost.** An upload of an attached volume makes a clone. If `cinder-volume` dies in those 15 s, the host stays allowed, as it did before.

**Attacked.** The watcher was only read: it takes the volume's lock, and spares a host whose attachment is being made. If the monitors were away when it acted, it gave up. That is [gateway3-2](gateway3-small-faults.md).
A monitor's state under `up` was seen to have mode 0600.
