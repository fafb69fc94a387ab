# clients-1: a busy NVMe host lost its controller for want of a keep-alive

**How it showed.** Found by an independent tester of the clients and connectors. A Linux 6.1 host without multipath had 25 s of writes waiting for its volume's limit when its gateway restarted.
Ten seconds after it had reconnected, the gateway logged `has sent no keep-alive`, and programs' writes failed with ENOLINK. A queue so deep that it timed out did the same with no fault at all.

**Cause.** That host sends its old requests again as it reconnects, and begins its keep-alives only once they have ended. The gateway counted only commands on the admin queue as signs of life.

**Fix.** Until a controller has had its first keep-alive, none is due while one of its I/O queues waits for the gateway, for an answer or for room (`nvme/waits.rs`). The usual time runs from the end of that wait.
From its first keep-alive on, a host is timed as before, whatever it has under way. How a new controller ends the old has not changed.

**Test.** `nvme::a_host_need_not_begin_its_keep_alives_while_it_waits_for_answers`, which fails without the fix. It also has both kinds of host fall silent, and both lose their controllers.

**Afterwards.** The reproducer gave no error and no warning in two runs. With 250 writes of 1 MiB at 5 MiB/s and no fault there was no error, where there had been 174 and 151.
A much lower limit still gives errors, for [another reason](clients-1b-a-queue-deeper-than-its-retries.md).

**Cost.** A host that dies before its first keep-alive keeps its volume open until 10 s after its commands have ended, and for at most five minutes and those 10 s. That is only if its connections stay open and it does not come back.
