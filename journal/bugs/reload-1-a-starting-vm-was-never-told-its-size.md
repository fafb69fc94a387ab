# reload-1: a vhost guest that started during a reload hung for ever

**Found by** the new storm of reloads, `no_client_notices_a_storm_of_reloads`, in its first run.

**How it showed.** A front end that connected just before a reload never got the answer to its question about the disk's size.

**Cause.** That question is put off until the volume is open, and is answered in the guest's first turn. A guest that was seated on a paused lane had no turn, and a saved device has no record of the question.
Release 0.3 has the same race, but [waiting for handshakes](steps-10-a-reload-failed-those-who-were-opening.md) made it likely.

**Fix.** A device answers whatever it has put off before it is saved, which includes a queue's stop. A reload also waits for a guest whose rings have just started, instead of making its keeper reconnect.

**Test.** `a_front_end_that_waits_for_the_size_is_told_before_its_device_is_saved`, and the storm.
