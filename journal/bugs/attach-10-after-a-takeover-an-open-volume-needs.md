# attach-10: after a takeover, an open volume needs the monitors for its first write

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Hang while the monitors are down. P39.
- **It takes** several faults: a gateway dies, a bare name is opened elsewhere, and the quorum is lost before the first write.
- **Seen.** Reads went on, and the write had not ended after 35 s, in 3 of 3 runs. If the old client had closed, it went ahead.
- **Cause.** `monitor/src/state/doors.rs:173` keeps the door shut until the bar is on record.
- **Fix to try.** Add it to X18, since barring at the opening would break P116.
- `./an-open-volume-needs-the-monitors-for-its-first-write.py`

**Why it is still open.** The write must not land before the bar is on record, or a restore of the monitors would let the old client back. So the bar would have to rise at the opening, and fall again if the lane lets go without having written.
A reader whose gateway then died would bar a guest whose volume has not changed, against P116. That trades a wait, which ends with the outage, for a refusal that needs an operator. It was not built.
