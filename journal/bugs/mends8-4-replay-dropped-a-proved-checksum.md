# mends8-4: a block that had rotted in one journal gave EIO beside two good copies

**Found by** the independent check of the fixes that had just landed (mends8).

**How it showed.** Each member had another rotten block in its journal. After the salvage, the chosen node's was called lost.

**Cause.** Replay dropped that block's checksum with its bytes, so nothing could vouch for the other copies.

**Fix.** The block takes its checksum when its entry is applied. It is still dropped if the node restarts again while that entry is uncommitted.

**Tests.** `rot_in_a_tenants_bytes_in_the_journal_costs_no_other_block`, in the store, now demands the checksum, and failed before the fix.
