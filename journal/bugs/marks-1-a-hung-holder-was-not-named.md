# marks-1: `status` did not name a hung disk that held the last good copy, and advised replacing it

**How it showed.** A node's disk hung while its process lived, so it was sidelined and rebuilt. Twelve blocks had rotted on the two other members, and reads of them rightly waited.
But `status` did not say for whom, and advised "Replace its disk". Doing so lost all twelve; healing the disk instead gave all twelve back. An independent tester of the fix of core-3 found it.

**Cause.** A mend waits for a holder that is silent as well as for one that is down, but the node's heartbeat and the leader's `last_copies` counted only nodes that are down.
And the advice to replace a disk was given as soon as its rebuild began, whether or not a group still relied on it.

**Fix.** A member also reports its group when its last mend did not hear from every holder and one of them is sidelined. If none is down, `status` names the sidelined ones, says to keep the disk,
and says how to end the wait: stop the node and declare it lost. It advises replacing a rebuilt node's disk only once no group relies on that node. No message or timing of the protocol has changed.

**Test.** The simulator's `a_holder_whose_disk_hangs_is_named_until_it_answers` and `the_wait_for_a_hung_holder_ends_once_it_is_stopped_and_declared_lost` fail without the fix, as does
`a_disk_is_to_be_replaced_only_once_no_group_needs_it` in `diagnosis.rs`. The tester's script now passes.

**Cost and limits.** The heartbeat does not say which holder was silent, so of two sidelined holders both are named, and one that hangs without being sidelined is not.
The gateway's note on the waiting read still names the member that it asked. `ok-to-stop` still says yes, since stopping the node loses nothing while its disk is kept.
