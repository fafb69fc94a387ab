# tools-7: a restore that had been given up could later replace the true state

**How it showed.** A backup was restored on one monitor, which was not started, since the others' state had turned up. The cluster ran on. When that monitor did start, the others stopped, and their logs said to move their state away.
Doing so lost a later volume and acknowledged writes. An independent tester of the operator's tools found it.

**Cause.** The restored state's inventories were out of date by then, as in [tools-3](tools-3-inventories-that-were-out-of-date.md). And the log knew only one way out.

**Fix.** With tools-3's fix the restored monitors stop at the first node that has run since, and change no disk that has, so the true state can be put back, unless another node has come first ([restores-3](restores-3-a-node-served-under-a-wrong-restore.md)). The log now gives both ways out, and the runbook says to move an unwanted restore away.

The others still stop until an operator has chosen. That is meant: they cannot tell a restore that was given up from one that replaces them because they are wrong.

**Test.** tools-3's. In the tester's script, which obeys the old advice, the volume now does not open.

**Cost.** None beyond tools-3's.
