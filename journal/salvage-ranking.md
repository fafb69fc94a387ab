# One ranking of a stranded group's holders

**The problem.** `status` and `node salvage` each had rules of their own for which old copy is best, and both guessed from the nodes' pasts. Six earlier bugs had each added a case.
Three more showed: [rescue-11](bugs/rescue-11-a-salvage-passed-over-an-absent-node.md), [rescue-14](bugs/rescue-14-returned-holders-could-not-be-salvaged.md) and [core1-4](bugs/core1-4-status-listed-an-older-disk-first.md).

| option | verdict |
| --- | --- |
| Offer every learner too. | Not built. Most hold nothing, and a salvage of one would overwrite the real copies. |
| Remember which nodes have returned after a restore. | Not built. It is one more guess, and leaves core1-4. |
| Rank by the logs alone, and refuse any but the longest. | Not built. A damaged disk has a whole log, and an old copy that has led for a moment has a later entry than the current disk. |
| **Ask the holders, and keep the past for those that cannot answer and for disks that were put back.** | Chosen. No existing test of the simulator's protocol or of the state had to change. |

`state/salvage.rs` now has the only ranking, for `status`, `salvage` and `remove`. The leader asks four times a second while a group is stranded, and logs the answers, so that a node's copy still counts once it is down.
A salvage is refused where a better holder is away, where the node has nothing, or where a restore or a drop has shown it to be worse. A live node's longer log only orders the list.

**Three wrong guesses.** The first version left the groups with a longer log elsewhere for a second salvage. But even images from one orderly stop differ in their last entries, so `node salvage --wait` never ended.
The second took each such group from that other node, and put the logs before a node that had just been dropped. [Both lost data](bugs/mends5-1-flaws-in-the-ranking.md).
All three took a log's last entry for its last write. Holders now report both, so a salvage leaves just the groups in which another has later writes ([mends5-3](bugs/mends5-3-an-older-image-was-listed-first.md)).
At first it also left a group to an old copy whose last write merely differed, and the script of mends5-1 lost one write of 16. Now the named node must have nothing that the other lacks.
To rank by the last write alone was not built: a trim can free the chunk that shows it. Nor was refusing every node but the best, since its disk may be damaged.

**The seeded test.** `state/restore/tests/histories.rs` plays 500 histories of 149 steps on the real state: orders, writes, backups, forks, restores and salvages. It checks every volume's and snapshot's bytes after each step, and sizes, names, sharing, grants, tokens and revocations after each restore.
The same search fails within its first ten seeds under the rules of format 8. It plays no real node, and frees no layer.
