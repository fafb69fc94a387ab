# gateway3-1, gateway3-2 and gateway3-3: three small faults

Each was found by reading, and confirmed by its test, which fails without the fix.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| gateway3-1 | after a trim of part of a hole, block status called it data | without layers, only a hole in a segment with no space was recognised | the primary looks at the block that it has read for the merge | `a_trim_of_part_of_a_hole_leaves_it_a_hole…` |
| gateway3-2 | a host that Cinder had detached stayed allowed | the driver's watcher died of its first error, as when the monitors were away for a minute | it tries until it succeeds, and looks at the attachments anew each time | a step in `packaging/cinder/tests/life.py` |
| gateway3-3 | when every member refused a gateway for lack of an acknowledged write, `status` said that one of them was copying the group. It could also name a dead node twice | it took any stale member for a copier | it says that the members refuse, and why | `forgotten::status_says_why_the_members_refuse_a_gateway` |

gateway3-3 is what was left of [node-3](node-3-refused-after-a-salvage.md). The wait itself, and the nodes that can be salvaged, were already shown.

**Cost.** None. If `cinder-volume` dies while the watcher waits, the host stays allowed, as before.

**Attacked.** All three were read, and nothing was found.
