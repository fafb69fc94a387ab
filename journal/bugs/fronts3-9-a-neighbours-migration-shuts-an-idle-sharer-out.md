# fronts3-9: a neighbour's migration shut an idle sharer out

**Found by** the [independent check fronts3](../checks/fronts3.md).

**How it showed.** Two domains shared a volume, and their gateway restarted. One migrated and wrote before the other had reconnected, and that was then refused.

**Cause.** A migration's target counted as a newcomer, and so as the successor of every lost client.

**Fix.** A target that its source's departure frees replaces only those whom that source would have.

**Wrong guess.** The draft 32a2c0af did so as the target connected. It would have spared the lost even if nothing was known of the source, or if the client was a tool that only looked like the target.

**Tests.** `leads/a-neighbours-migration-shuts-an-idle-sharer-out.py`, which failed before, and `a_target_replaces_just_those_whom_its_source_would_have`.

**Cost.** A target still counts as a newcomer if an operator has to confirm it, or if the gateways cannot tell which client it or its source is.

**What is left** is that, fronts3-9b. `a_confirmed_target_does_not_replace_its_sources_neighbour` is expected to fail. It plays only the monitors, and only the confirmation.
