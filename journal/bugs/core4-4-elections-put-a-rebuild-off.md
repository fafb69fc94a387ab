# core4-4: changes of leader put a rebuild off for ever

**This bug is mended from format 10 on.** [An independent check of the core](../checks/core4.md) found it. Release 0.3 has it too.

**How it shows.** A node was dead, `rebuild-after` was 20 s, and the leader was restarted every 12 s. After 84 s the node's groups were still on two copies.

**Cause.** Each leader kept the wait in its memory, and began it afresh.

**What was tried.** In [a draft](../patches/core4-4-a-new-leader-goes-on-with-the-wait.patch), a leader that has led for 10 s also goes by the time that the state has recorded, counted from when half of the nodes came up.
On real processes the copies were then rebuilt within 24 s, in one run. The simulator's 535 protocol tests passed, and so did four of its tests of seeds. Four more were not finished.
But `seeds_pass_in_which_replaced_vms_keep_coming_back_and_replay_exactly` failed. We did not find which seed, or whether it fails without the draft, so the draft was left out. The cause may well have been [seeds4-3](seeds4-3-a-simulated-vm-never-showed-that-it-was-alive.md), which was traced later.
The simulated monitors' wall clocks differ by up to 1,000 s, so the draft begins some rebuilds early there, and redraws those seeds.

**The mend.** Every 2 s the leader records in the state for how long each node has been away, by its own steady clock and on top of what earlier leaders had recorded. No two clocks are compared,
and time without a leader does not count, so a power cut brings no rebuild nearer. An election loses at most those 2 s. The record goes when the node is back.

**Test.** `the_wait_for_a_rebuild_goes_on_through_elections_and_begins_again_after_a_return`, in the simulator. It replaces a script that took up to 84 s.
