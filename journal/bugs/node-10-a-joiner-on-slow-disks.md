# Where all disks were slow, a busy group never got its third member back

This covers node-10.

**How it showed.** With every disk taking 300 ms, three groups of four were still degraded ten minutes after a node had restarted.

**Cause.** A joiner had to acknowledge the tail within 128 ms, however long the members themselves took.

**Fix.** That patience may now grow to four times what the slowest backup last took (`node/src/group/primary/promote.rs`).

**Test.** `slow_disks::a_node_returns_however_slow_all_the_disks_are`, which is the story that first showed it. The groups are now clean after 5 s. Without the fix they took 263 s, which fails the test's limit of a minute.

**Cost.** None where members answer within 32 ms. Elsewhere a joiner that is slower still can hold up commits for longer before it is let go.
