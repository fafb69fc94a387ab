# leads-31: A snapshot that ends a dead holder fails, and blames a stalled group that does not exist

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report. **Takes:** one fault.
- **Promise:** P72. It is a lead of snaps.
- **Seen:** It was ordered about 3 s after one of a shared volume's two gateways had been killed. No group was stalled. That showed in 3 runs of 3, each with up to four tries.
- **Cause:** The wait is timed from the snapshot's start, so it runs out just after the holder has been ended (`monitor/src/leader/layers.rs:166`).
- **Fix to try:** Time it again from the holder's end.
- **Script:** `a-snapshot-blames-a-stall-that-does-not-exist.py`.
