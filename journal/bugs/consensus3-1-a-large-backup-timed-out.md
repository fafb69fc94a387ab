# consensus3-1: a large backup timed out

**How it showed.** By arithmetic: a backup of 1.8 million snapshots [took 3 to 4 s](monitor-4b-encoding-held-up-heartbeats.md), and every command gave up after 7 s. So a larger fleet, or a slower link,
could never be backed up, and the error blamed the quorum.

**Cause.** One limit covered both finding a quorum and making and sending the answer.

**Fix.** `monitor backup` waits for as long as the monitors keep their quorum, up to an hour. It asks them a small question each second meanwhile, with the usual limit (`Client::download`).

**Test.** `backups::a_slow_backup_is_waited_for_but_only_while_there_is_a_quorum`, on real processes, holds the end of the answer back for 10 s. It failed before, and is the first reproducer.
A state of twice that size has not itself been run.

**Cost.** One small request a second during a backup.

**Attacked.** By reading, a monitor that is still encoding keeps the request alive, so the wait is not cut short on that side. With real monitors that a node had stopped as outdated,
whose answers to the small question are refusals, `monitor backup --outdated` still worked, and a plain backup was refused at once.
