# trust-3 and trust-5: messages were not checked against their senders

**How it showed.** A node that had been removed, and had never started, read any volume with one question (trust-3). A gateway with no volume took a node
from 15 MiB to a gigabyte, with requests that named a map which would never come (trust-5).

**Cause.** Each handler checked its sender or forgot to. A member answered anybody, an answer was matched by a token that could be guessed, and the leader
believed anyone that a group had finished reclaiming. A backup applied entries up to any position that a gateway named.
An early message was held before its pass was checked, for ever, and its head was not counted.

**Fix.** Every message passes `node/src/senders.rs` first, and [a page](../../docs/internals/senders.md) lists who may send each kind.
A write's answer has a keyed hash of its position, which the gateway shows to backups.
The pass is checked before a request is held. What is held is counted with its head, is dropped after five seconds, and when there is too much
the heaviest credential loses its share. `node remove` revokes the node's certificates. A monitor says so to such a node in place of its hello,
so that the daemon still exits with status 0.

**Tests.** In the simulator's `liars`: `a_node_cannot_read_a_group…`, `a_repair_takes_an_answer_only…`, `only_its_primary_can_say…`, `a_backup_applies_no_entry…` and `early_messages_of_one_credential…`.
On real processes, in `turncoat`: `removing_a_node_revokes…`, and the first reproducers, `a_node_cannot_read_groups…` and `a_gateway_with_no_pass…`, which now pass.

**Cost.** Each request and reply is eight bytes longer. A new learner's first question to a member that has yet to hear of it is dropped, and asked again. Each removal adds to the map's list of revoked certificates.

**Attacked.** Each rule in `senders.rs` and the accounts in `held.rs` were read against the page of senders, and the tests were run again. Nothing was found.
