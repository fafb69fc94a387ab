# mends7-2: a stale first monitor undid `finish`

**Found** by the independent check of the fix for [guards-4](guards-4-the-old-key-outlives-its-replacement.md).

**How it showed.** The first monitor missed the last copy of `authority.pem`, and was up for the renewals. Every command succeeded, all 7 daemons trusted the old key, and its admin deleted a volume, in 3 runs of 3.

**Cause.** The retirement was recorded by the first monitor that signed from the new file, and clients asked none that had it.

**Fix.** `finish` itself has the monitors record it.

**Test.** `a-stale-first-monitor-undoes-finish.py`, which failed before.
