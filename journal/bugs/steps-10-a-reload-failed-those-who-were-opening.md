# steps-10: a reload failed the clients that were opening a volume

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** Opens and `vhost add` failed during reloads, some with the false message that the monitors had no quorum.

**Cause.** The old program abandoned the handshakes and orders that it had accepted, and a lane that had ended was taken for a lack of quorum.

**Fix.** A reload stops accepting, and waits for those that it has accepted (`gate.rs`). A lane that has saved answers nothing.

**Test.** `a_reload_waits_for_a_handshake_and_an_order_that_are_under_way`.

**Cost.** An idle connection puts a reload off by up to 10 s, during which everyone is served.
