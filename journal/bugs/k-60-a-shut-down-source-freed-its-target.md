# k-60: a failed migration's target wrote once its source was shut down

**Found by** the review of known issues at 62589170, and [the comparison of changed tests](../checks/changed-tests.md).

**How it showed.** A source wrote after its target had been attached, and closed the volume. The target's older write then landed. Also, a copy of a volume onto itself undid a write if it had begun before the guest's first, or if the volume was shared.

**Cause.** A close counted as the end of a completed migration. A copy was looked for only at its own first write, and only on a private volume.

**Fix.** A close frees nothing if the source has written since the target was attached. A copy on one gateway is refused from its guest's first write on. [source-lets-go](../source-lets-go.md#a-close-is-no-proof) has what is still open, and why.

**Test.** `a_source_that_has_written_and_is_shut_down_keeps_its_volume`, and `self_copies.rs`. Each of their files has a test that is expected to fail.

**Cost.** Without libvirt, a busy guest's writes wait for the source's detach, and no longer only for its end. If the source has no attachment, that takes `volume confirm`.
