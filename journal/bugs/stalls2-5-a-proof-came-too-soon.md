# stalls2-5: a gateway's proof kept a write from being taken back

**How it showed.** Two members returned with old disks, and waited for the former one, which had their forgotten write in its tail. The gateway's next request proved what they lacked,
and both gave up their copies. When the former member returned, the group stayed stopped until a salvage. Had the gateway restarted too, it would have healed itself. This came with the fix of [own-2](own-2-a-gateways-evidence.md).

**Cause.** A member acted on the proof before peering had settled its log.

**Fix.** It keeps the proof, and acts on it once its log has gone on without the write. It then tells the other members again, since one may have been down before.

**Tests.** `former::a_gateway_that_remembers_the_write…` fails without the fix. `forgotten::a_proof_that_comes_during_peering…` shows that the proof still counts after its gateway has gone. There is no other reproducer.

**Cost.** None. The proof was at first kept only in memory, and is now on the disk.

**Attacked.** By reading only, for a read that is served while the proof waits, and for a proof that is lost when the interval changes. Neither was found.
