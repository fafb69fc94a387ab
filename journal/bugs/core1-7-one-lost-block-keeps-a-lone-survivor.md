# core1-7: one lost block keeps a lone survivor from its second copy, so the group takes no write

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** hang. **Takes:** several faults: a block rots on all three members and is given up, and later two of them die.
- **Promise:** P41 and P121. `protocol.md` describes waiting for an absent member that may have a good copy, but this one had already said that it has none.
- **Seen:** With three live nodes, a write to a sound block of the group got no answer in 50 s, in 3 runs of 3. `status` said both that no good copy is left and that the only good copy may be on a dead node, and advised `declare-lost`. With no lost block the write is answered.
- **Cause:** `ChunkRepair::awaits_absent` (`node/src/group/repair/chunk.rs`) waits for a member that is down, though the survivor gave the block up after hearing from it.
- **Fix to try:** Have the source say that the block has been given up. The learner then goes on, and the dead member stays a former holder.
- **Script:** `a-lost-block-keeps-a-survivor-from-its-second-copy.py`.
