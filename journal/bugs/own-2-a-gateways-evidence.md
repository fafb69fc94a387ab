# own-2: a gateway's evidence stopped only that gateway

**How it showed.** Every member of a group loses power and forgets its last write. The gateway that saw the acknowledgement was refused for ever, with no word
in `status`. Any other gateway, or the same one once restarted, was served from the old disks.

**Cause.** A gateway's word could be a lie, so a member did no more than refuse it.

**Fix.** An acknowledgement now carries the primary's proof, which no gateway can forge. A member that is shown the proof of a position that it lacks
marks its copy incomplete, on its disk, and passes the proof to the other members. The group then serves nobody, across restarts, and `status` asks for a current disk or a salvage.

**Test.** `forgotten::what_one_gateway_proves_stops_the_group_for_all_until_an_operator_acts`, in the simulator. It fails without the fix.

**Cost.** One more message between nodes. Such a group now waits for an operator, where it went on without its last writes.

**Still open.** Two tests beside that one are expected to fail.

- A member remembers only in memory where its log resumed. If all restart a second time before the gateway's next request to that group, the proof shows nothing.
  Nor does it after a split, which drops the proof. The fix is to keep each such break in the log, on disk and in catch-up. It has not been tried yet.
- If the gateway has restarted too, [nothing is left that could tell](../markers.md#what-cannot-be-told) this from an ordinary power cut. No fix is possible that still recovers from those by itself,
  unless each write also waits for some further disk that is trusted not to go back.

**Attacked.** Splits, salvage, retried writes and each change of `resumed` were read for a proof that convicts a sound copy, and in 2,000 seeds none convicted a witness.
Two stories broke the fix, and both are mended: [stalls2-1](stalls2-1-a-proof-outlived-its-write.md) and [stalls2-5](stalls2-5-a-proof-came-too-soon.md). A restore of the monitors was not tried.
