# node-9, node-8, node-11: a scrub ended with copies unchecked, or never ended

**How it showed.** A node that restarted during a scrub reported it finished, with its rotten copy unchecked (node-9). A finished scrub was waited for again whenever a weekly one
began (node-8). After a damaged read that spanned a split, no scrub ever ended on that node (node-11).

**Cause.** A node took any round that had begun before its process as done, and the leader did not count nodes that were down. The node could not tell the operator's scrub from its own.
The late read started a mend of a chunk that now belonged to the sibling group. Nobody answered it, and a scrub ended only when no chunk at all was open.

**Fix.** The monitors keep the last round that each node finished, with its counts, and tell it at its boot. A copy owes a scrub until one has ended, and knows whether an operator asked for it.
A node that is down or out of its groups counts in the new `nodes_skipped`, and does its part when it is back. `scrub --wait` gives it a minute, and then fails.
A group ignores damage in another's chunk, and a scrub does not wait for mends.

**Tests.** `sim/tests/protocol/scrubs.rs` has the three stories that first showed these, and one each for a node that is down and one that is sidelined. All failed before, and pass now.

**Cost.** The monitors' state, the welcome and the heartbeat have new fields. A node that restarts begins its part from the start. `scrub --wait` now exits with an error while a node that holds copies is out.

**Attacked.** One of 18,000 new seeds found a scrub that waited without end for a lagging node. That is mended as [node2-4](node2-4-a-scrub-and-a-lagging-node.md).
