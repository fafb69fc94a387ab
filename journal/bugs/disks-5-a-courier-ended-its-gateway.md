# disks-5: a gateway with no descriptors left ended when a lane got busy

**Found by** the independent check of disks and shortages at 62589170.

**How it showed.** At its limit of open files, a gateway ended as soon as one guest filled a lane.

**Cause.** A busy lane starts a courier, which needs descriptors and a thread, and the failure to start one ended the process.

**Fix.** The lane goes on without one, and tries again when it next becomes full. The gateway's other threads that start late already tolerate a failure.

**Test.** `a_lane_that_has_no_descriptors_for_a_courier_goes_on_without_one`.
