# guards-11: `ballast:changed:` filled a gateway's memory

**Found by** the independent check of the guards at 62589170.

**How it showed.** About 950 idle connections to a snapshot with 65,536 changed places took 1 GiB.

**Cause.** Each connection kept its own list of changes, outside any account.

**Fix.** Connections with equal lists share one (`gateway/changes.rs`), and one file of it in a reload. All lists together get 256 MiB, of which a volume never takes more than it leaves. A client beyond that is refused, and told why. Lists that are still being fetched are bounded only by the number of handshakes, and by the leader's bound on comparisons.

**Test.** `equal_lists_take_room_once_and_a_volume_leaves_room_for_others`.
