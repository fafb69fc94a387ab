# leads-24: A `volume delete --force` that is refused has ended the running VM's attachment

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise. **Takes:** plain use.
- **Promise:** P91 and P112. It is a lead of attach.
- **Seen:** It was refused because a snapshot was open, and said nothing else, but the VM had lost its disk, in 4 runs of 4.
- **Cause:** The command gives two orders, and the detach comes first (`ballast/src/cli/volume.rs:315`).
- **Fix to try:** Make it one order, which is checked as a whole.
- **Script:** `a-refused-delete-ends-the-attachment.py`.
