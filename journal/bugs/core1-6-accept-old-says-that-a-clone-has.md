# core1-6: `accept-old` said that a clone had lost nothing, while the block gave EIO

**Found by** the independent check of the core at 62589170.

**How it showed.** The order exited 0, and the read still failed. The parent had been deleted, so no order could reach the old copy.

**Cause.** The order looked only at the named volume's own chunk.

**Fix.** From format 9 on, the leader goes on to each ancestor in turn. It accepts there only what the clone reads, since the rest belongs to others.

**Tests.** `old_copies::an_order_for_a_clone_reaches_only_what_it_reads_of_its_parent`, in the simulator, failed before the fix.

**Cost.** Format 9 has two more kinds of message.
