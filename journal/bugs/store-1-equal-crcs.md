# store-1, copies-1a, copies-1b, copies-1c: equal CRCs were taken for equal bytes

**How it showed.** With blocks that end in their own CRC-64, as some guests' formats do:

- store-1: after one node's absence, 24 of 64 acknowledged writes read back old.
- copies-1a: after a kill during a catch-up, a volume read as a deleted one.
- copies-1b: after a power cut, a write came back with another tenant's sectors in it.
- copies-1c: a write that a disk had lost went unnoticed.

A scrub found nothing in any of them.

**Cause.** A CRC is linear, so all such blocks have the same one. The address was XORed in afterwards, and so cancelled out. Catch-up,
recovery, the journal, reads and scrub all take equal checksums for equal bytes.

**Fix.** The checksum is now HighwayHash, with a key of 256 bits, over the address and the bytes. The monitors draw the key at the founding, and it is
in their state, and so in every backup. It has nothing to do with the signing key. Nodes and gateways get it when they boot, and guests never do. Each disk
keeps it in its root, so that a disk can be recovered without any monitor. A node whose disk has another key stops, and says to restore the monitors.

SipHash-1-3 was the other candidate, and took 0.73 µs for a block. A polynomial MAC is faster, but linear again.
The CRCs that are left cover only the store's own records, the monitors' and export streams. None is used to tell two versions of a guest's data apart.

**Tests.** Every sector that the simulator's guests and the store's tests write now ends in its own CRC, so every story and seed has such blocks. With a CRC
put back, `catch_up::a_returning_node_copies_only_what_changed` fails (store-1), and so do the first three tests of `store/tests/store/equal_crcs.rs`, one for each of the others.

**Cost.** Disks, messages and the monitors' state have a new format. A block's checksum takes 0.52 µs of a core, where the CRC took 0.08 (the best of 300 rounds, on a busy machine).
A write is summed four times, at the gateway and on each node, and a read twice. So a core can sum at most 7.8 GB a second.

**The reproducers** now give 0 of 64 writes read back old, 0 blocks of the deleted volume after 3 kills, 0 wrong writes after 12 power cuts, and 0 of 32 lost writes unnoticed.

**Attacked.** The key was followed, by reading, from the founding through the journal, the root, a backup, a restore and a gateway's boot.
No way was found to lose it or mix it up unnoticed, and no checksum reaches a guest. The simulator's sectors and the store's rig check as much as they did.
