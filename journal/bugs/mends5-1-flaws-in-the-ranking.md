# mends5-1 to mends5-4: four flaws in the new ranking of old copies

Found by an independent attempt to break [that ranking](../salvage-ranking.md).

**How it showed.** A current disk was listed after two old ones that had led for a moment (1). A salvage took another node's damaged copy over the one that was named (2). An older image passed for a disk that was put back, and the best node was refused (3). The best node was passed over because it had gone down before it was asked (4).

**Cause.** The position of a log was taken for proof in the first two, a guess for proof in the third, and silence for an answer in the fourth.

**Fix.** A node that was just dropped comes before the logs. A salvage takes only the named node's copies. No live node with a shorter log causes a refusal. A holder that is down and was never asked is waited for, unless its disk was blank.

**Test.** Four tests of `state/restore/tests/salvage.rs`.

In the third case `status` still listed the older image first. [That is now mended too](mends5-3-an-older-image-was-listed-first.md).
