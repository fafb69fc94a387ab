# own-11: a cold start of 1,500 nodes crawled

Nodes passed the map on to each other, and that chain died. The leader then sent one map in each turn of its loop, while those who waited made the turns long.

**This bug is narrowed, and still open.** The leader now sends the maps at a rate of bytes by the real clock, and those who wait repeat themselves less. [The cold start](../cold-start.md) has the design and the figures.

The tests are the last ones in `crates/sim/tests/storms.rs`, and those in `leader/transfers.rs`. `bench/shape cold` plays the whole shape.
