# doors-1: a write of a client that has gone keeps a sharer waiting for ever

**This bug is mended.** A seed of the simulator found it: 188, on a build whose draws have since moved. No data is lost. The cause was read from its trace and the code, and the code is the same in release 0.4.

**How it shows.** Two clients of a shared volume's bare name use one gateway, and the writes of both wait at their own doors. One client goes. When the other's door opens, its writes are never sent, and the lane heeds no later revision.

**Cause.** Three waits make a circle.

1. The client that has gone leaves a write that has failed and has sent nothing. `enqueue_unless_held` holds it behind an older, overlapping write of the other client, which still waits for its door. In the trace those are the zeroings of sectors 7571..8097 and 7689..7901.
2. A client's own door opens by leaving the grant. `follow_doors` takes that for a door that has closed, and puts every write whose client has gone into `draining`.
3. `ask_to_write` lets no waiting write go until `draining` is empty.

**Fix.** `draining` leaves out a write that has failed and has nothing under way, since it will never send anything. Not to hold a failed write would be too little, because one can be held first and lose its client afterwards.

**Test.** Seed 7018613 of `failed_seeds.txt` later came to hang in the same way, and passes with the fix. That lasts only while the draws stay. A story of its own needs those two clients, with the younger write's client closed before the monitors answer.
