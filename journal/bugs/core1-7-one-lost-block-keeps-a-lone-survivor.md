# core1-7: one lost block kept a lone survivor from its second copy

**Found by** the independent check of the core at 62589170.

**How it showed.** A block had been given up by all three members, and later two died. The group took no write.

**Cause.** The new copy waited for a dead member, which had already said that it lacks the block.

**Fix.** From format 9 on, a source says when it has given the blocks up after hearing every holder. The new copy then goes on, and the dead member stays a former holder.
A survivor that has restarted since no longer knows that, so its group waits, and `status` names the dead member.

**Tests.** `damage::a_lone_survivor_makes_its_second_copy_without_…`, in the simulator, failed before the fix.
