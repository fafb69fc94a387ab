# Gateways that had gone were never forgotten

This covers quorum-2.

**How it showed.** Gateways came and went under new names. After some thousands of lanes, every disk of 80 MiB failed at once, because its logs no longer fitted their area.

**Cause.** A lane left the map only when somebody wanted a volume that it held. One that closed its volumes and stopped stayed for ever, and so did its watermark in every group.

**Fix.** The leader ends a lane that holds nothing and has been silent for 15 s (`monitor/src/leader/gateways.rs`). Nodes then forget it. A lane that was only cut off boots again.
One that died with volumes open is ended, as before, when one of them is wanted or deleted. [The bound on request ids](trust-2-request-ids-had-no-bound.md) keeps the disks safe meanwhile.

**Test.** `gateways::groups_forget_a_lane_that_has_closed_its_volumes_and_gone` in the simulator, seen to fail without the fix.

**The reproducer afterwards.** After all 7,650 lanes, no disk had failed and every write had its answer.

**Cost.** One epoch for each batch of lanes that are ended. The monitors still keep each gateway's name, so that `status` can list it.
