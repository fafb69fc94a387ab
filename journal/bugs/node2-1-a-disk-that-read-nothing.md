# node2-1, node2-2: more ways to lose the last good copy

**How it showed.** A block had rotted on two members, and the third node had the one good copy.

- node2-1: its disk failed every read for two minutes, and then recovered. A drain had deleted its copy meanwhile, or a merge of layers had freed the block.
- node2-2: the monitors were restored while its copy was behind the others. Unless it was in the backup's home, the map forgot it, so that no mend would ask it.

**Cause.** A holder gave the same answer for a block that had rotted as for one that it could not read, and 30 s of such answers let every copy go.
A restore chose the members from the inventories, and named no former holders.

**Fix.** When a read fails, the store reads its label too. If that fails as well, the node answers `Unreadable`, and the 30 s stand still. Guests get EIO as before.
A bad sector still counts as a lack. A restore makes a former holder of every node with a complete copy and no other place in the group.

**Tests.** In `sim/tests/protocol/damage.rs`, `a_drain_keeps_…_fails_every_read_for_minutes`, `a_merge_keeps_…` and `such_a_disk_is_let_go_once_it_is_declared_lost`.
In the monitor, `a_node_whose_copy_is_behind_stays_a_holder_though_the_backup_knows_of_none`. All four failed before.

**Cost.** One more read after one that fails, and a new kind of answer. A disk that never reads again holds up its drain, if some block is good nowhere else, until its node is stopped and declared lost.

**Attacked.** A disk that garbles what it reads, in place of failing, still lost its copy: that is [last-1](last-1-a-disk-that-garbled-its-reads.md). The change to restores was only read.
