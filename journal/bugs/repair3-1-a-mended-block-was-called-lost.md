# repair3-1: a block that had been mended was still called lost

**How it showed.** On real processes, `status` and `volume flatten --wait` called a block lost in the instant after its mend. No read was wrong.

**Causes.** There were four, and the simulator showed that two of them last far longer than an instant.

- `status` lists what each node's last heartbeat named, and a heartbeat may be 250 ms old. A backup also learnt late that a write of the block had been committed.
- The last heartbeat of a node that is down never changes. A block that it had named stayed on the list after it was overwritten, until that node returned.
- Each member tries a lost block once a minute. When one had mended it, the others went on calling it lost until their own next try.
- A gateway's report of what holds up a flattening may be a second old, and `--wait` gave up at the first that it saw.

**Fix.** A node sends a heartbeat early once a block that it has named is no longer lost, and a backup with damage is told of each commit at once. `status` takes only the word of a group's members. A member that mends a lost block tells the others,
who then try at once. `flatten --wait` fails only when an obstacle has lasted for 3 s. `status` can still be behind by the time that those messages take.

**Tests.** In the simulator, `damage::status_ceases_to_call_a_block_lost_as_soon_as_it_is_overwritten` and the two stories after it each failed before. `a_flattening_fails_only_at_an_obstacle_that_lasts` is a unit test of the command.

**Cost.** One new message between members. A group with damage sends a message more for each commit, and `flatten --wait` takes 3 s longer to fail.

**Attacked.** By reading, with no fault found. Only a member's `Regained` is heeded. It can bring a try forward, but it carries no data, and the time for which a block must be sought is counted by the clock. A gateway keeps an obstacle until
a step succeeds, so `--wait` still ends at one that lasts. The unit test of `--wait` was seen to fail when the command gives up at the first obstacle.
