# mends23-1: a host that died in a migration stalls the next

**Found by** [an attempt to break](../checks/mends23.md) the fix of [mends22-1](mends22-1-a-late-departure-freed-a-stranded-sharers-target.md), under real libvirt. It is open, and is a part of that fix's cost. No data is at risk.

**How it shows.** A source's gateway died as a domain with a shared volume moved, and stayed down. The source had ended, and the target was confirmed.
The next migration succeeded, but the guest's writes waited for another `volume confirm`, in 4 of 4 runs. In the one run that went on, the migration after that was refused until `volume forget-guests`.
If the gateway of a target died instead, the second migration waited, and the third was refused. Before the fix, neither case brought a wait or a refusal.

`status` advised `volume confirm`, and spoke of another instance that waits. It did not name the dead gateway, or `volume forget-guests`.
That command prevented the wait when it came 10 s after the gateway's death, in 3 of 3 runs. Given at once, it reported no lost guests and did not help, in 2 of 2. That was not traced.

**Cause.** The instance on the dead gateway awaits a confirmation, and its end is never reported. So `target_awaits` doubts every later target.

**Why it stays.** The monitors cannot tell that instance from one that runs behind a dead gateway, and without the rule a late departure loses data. No other rule has been tried.
`status` now names the gateway that causes the doubt, and the command that ends it. By reading, that command fails at first because the gateway's clients count as present, and not as lost, until its volumes have been taken from it.

**Tests.** `a_source_whose_end_was_never_reported_stalls_no_later_migration` is expected to fail. `leads/a-host-that-died-in-a-migration-stalls-the-next.py` is run by hand.
