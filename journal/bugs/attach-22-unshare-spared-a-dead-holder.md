# attach-22: `unshare` did not bar a gateway that had restarted

**Found by** the independent check of attachments at 62589170.

**How it showed.** A gateway of a shared volume was killed and restarted at once. After `unshare`, its lost client came back and overwrote its successor's block.

**Cause.** `unshare` spares the gateway that holds the volume, and an ended life counted as holding it.

**Fix.** `unshare` waits until no ended life holds the volume. Barring that gateway at once would have cut off the guests of a reload that was under way.

**Test.** `unsharing_bars_a_gateway_that_has_restarted` in `crates/monitor/tests/quorum/holders.rs`, and the random histories of `state/review/histories.rs`.

**Cost.** `unshare` can take up to five seconds after a gateway's restart.
