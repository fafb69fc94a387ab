# daily-7: `events` forgets a retired host

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class:** false report. **It takes** plain use.
- **Promises:** N52 and P131.
- **What showed:** After `node drain h3` and `node remove h3`, both `events h3` and `events r3` printed nothing and succeeded, in 2 runs of 2. The events are still found under each node's own name.
  Two smaller gaps were each seen once. `events host=s2` prints nothing, and `events VOLUME` lacks the order that cloned its snapshot.
- **Cause:** `monitor/src/state/audit.rs:77` finds a place's events through the nodes that it has now, and an order for a host is recorded only under its nodes.
- **A fix to try:** Keep the host and the rack in each node's event. Name the parent in a clone's event.
- **Script:** `events-forget-a-retired-host.py`

**Fix.** From format 9 on, the event of a node's removal names its host and rack, and a search for either finds that node's events. `host=` and `rack=` work too. A clone's event is still found only under the clone's name.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
