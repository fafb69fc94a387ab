# mends6-3: one read during a domain's start let strangers write

**Found by** the [independent attempt on the records of saves](../checks/mends6.md).

**How it showed.** A tool read a block over TCP while the domain started. Another process later overwrote the guest's block over TCP.

**Cause.** Whoever connected during the start counted as the domain, and all clients on loopback have one origin.

**Fix.** The gateway knows the domain's QEMU by the UUID in its arguments. Once that has connected, every other client only reads, those that came earlier too (`gateway/domains/clients.rs`). This only ever refuses more than before.

**What is left.** If the disk is on TCP, or the gateway cannot see QEMU's process, clients still look alike, as in [guests-8b](guests-8b-a-proxy-hides-a-death.md). A tool can write in the moment between the attachment and QEMU's connection.

**Tests.** `a_tool_that_connects_while_a_domain_starts_lets_nobody_write`, and `attach/a-reader-during-a-start-lets-strangers-write.py`, which failed before the fix.
