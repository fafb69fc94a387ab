# fronts-3: an NVMe host got errors from waits that the gateway's test read did not meet

**Found by** the independent check of the fronts at 62589170.

**How it showed.** A host without multipath failed a read whose middle lay in a clone's stalled parent, and a first trim on a migration's target, each after six timeouts.

**Cause.** After a timeout the host was held only until the first and last byte of its command could be read. Neither wait stops those reads, so each new controller was admitted at once and cost a retry.

**Fix.** The gateway rehearses the command (`nvme/rehearsal.rs`). It reads all of a read. For each range of a write, it knocks at the door, asks the status of every block, and reads both ends.
A knock is parked, and asks the monitors, exactly as the write did, but changes no data. Merely watching the door was rejected, since a door may open only when somebody asks.
Each attempt to connect goes on where the last one stopped. Rehearsals pass the volume's limits, since a discard may have 256 ranges.

**Tests.** `a_host_whose_write_waited_for_a_migrations_source_is_held_until_that_has_gone`, `all_of_a_read_is_tried_and_all_of_a_long_trim_and_nothing_is_written` and `a_knock_is_answered_when_its_door_opens_and_sends_nothing`.

**Cost.** Once a target's first write has timed out, its host's reads wait too.

**Attacked.** The rehearsal made a source seem to copy its disk, which is [mends2-1](mends2-1-a-rehearsal-looked-like-a-copy.md). A knock also lacked the marks of its data, so an idle source never yielded to it (mends2-2).
That no longer differs from any other write, since those marks are gone and a target now waits for its source's own act.
