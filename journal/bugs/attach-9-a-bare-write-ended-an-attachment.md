# attach-9: a write by the bare name ended a domain's attachment

**Found by** the independent check of attachments at 62589170.

**How it showed.** A domain's gateway was stopped for 10 s, and qemu-io wrote through another. The write landed, and the running guest never got its disk back.

**Cause.** The leader abandoned a silent gateway's domains for any write, as it does for another domain's start.

**Fix.** Such a write is refused.

**Test.** `a_domain_on_a_silent_gateway_keeps_its_volume_from_a_look_and_from_a_write` in `crates/monitor/tests/quorum/attachments.rs`.

**Cost.** A dead domain's volume must be detached before a tool can write it.
