# core-3: after a rebuild, a read got EIO instead of waiting for the one good copy

**How it showed.** A block had rotted on two members, and the third was down for long enough to be rebuilt, or was drained. Reads of the block got EIO at once, and read right when the node was back.
An independent tester of the core found it.

**Cause.** The gateway took a full acting set to mean that no copy lay outside it. So once three members had answered "damaged" it gave up by itself, though they were still waiting for a former holder.

**Fix.** It also goes on asking while the map names any other node for the group, until a member says that the block is lost. The line in `status` now says that such reads wait.

**Test.** The simulator's `a_read_waits_for_that_node_though_another_has_taken_its_place` fails without the fix. The tester's script now passes, with a rebuild and with a drain.

**Cost.** Such a read waits until the node returns or is declared lost, as the guarantees had always said.
