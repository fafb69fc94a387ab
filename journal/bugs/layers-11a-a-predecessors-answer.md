# layers-11a: a restarted gateway took its predecessor's diff for its own

**How it showed.** A client asked where two snapshots differ, and was told the changes of another volume.

**Cause.** A lane numbered its questions from 1 at each start, and the leader was still working on the last process's question of that number.

**Fix.** The numbers begin at the lane's random nonce. That covers lists and descriptions too.

**Test.** `the_answer_to_an_earlier_process_is_not_taken_for_its_own`, in the gateway's `protocol` tests.

**Afterwards.** The reproducer got its own volume's changes.

**Cost.** None.

**Attacked.** The change was read, and each reproducer was run again on a later build. Nothing was found.
