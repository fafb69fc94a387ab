# mends6-3: one read during a domain's start lets strangers write

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Lost write. libvirt.md says that any other client of the bare name only reads. It takes plain use.
- **Seen.** A tool read a block over TCP while the domain started. Another process later overwrote the guest's block over TCP, in 2 of 2 runs.
- **Cause.** `is_stranger` notes every origin that connects during the start, and the anonymous one stands for all of loopback.
- **Fix to try.** Note an anonymous origin only if the domain's disk uses TCP, and otherwise only its QEMU.
- `a-reader-during-a-start-lets-strangers-write.py`
