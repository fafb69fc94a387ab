# daily-7: `events` forgets a retired host

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report. **It takes** plain use.
- **Promises:** N52 and P131.
- **What showed:** After `node drain h3` and `node remove h3`, both `events h3` and `events r3` printed nothing and succeeded, in 2 runs of 2. The events are still found under each node's own name.
  Two smaller gaps were each seen once. `events host=s2` prints nothing, and `events VOLUME` lacks the order that cloned its snapshot.
- **Cause:** `monitor/src/state/audit.rs:77` finds a place's events through the nodes that it has now, and an order for a host is recorded only under its nodes.
- **A fix to try:** Keep the host and the rack in each node's event. Name the parent in a clone's event.
- **Script:** `events-forget-a-retired-host.py`
