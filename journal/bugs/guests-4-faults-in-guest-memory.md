# guests-4, guests-5a and guests-5b: a guest's memory gave wrong answers, or killed the gateway

**How they showed.** In guests-4, the file system behind a guest's memory was full for a moment. From then on reads and writes through one page
were wrong, with status OK. In guests-5a, a front end shrank its memory and had every other page touched, until the gateway had 65,530 mappings and died.
In guests-5b, one shared empty files until the gateway had no address space.

**Cause.** The handler of SIGBUS put a private page in place of one that faulted, told nobody, and would do so any number of times. Nothing bounded what a front end shared.

**Fix.** Every access to shared memory now goes through one function, which fails if the access faulted, and for ever after (`crates/vhost/src/memory.rs`). So no write is
submitted, and no status stored. The connection is closed with a line in the log, and the request is done again on a fresh mapping. The handler replaces nothing outside the device's
own mappings. Address space, mappings and descriptors are counted for each volume and in sum, and no volume takes more than it leaves (`quota.rs`). A region is counted before it is mapped.

**Tests.** The five in `crates/vhost/tests/memory.rs`.

**Afterwards** the reproducer of guests-4, which does not reconnect, got no answer and no wrong byte, and the log named the cause. In guests-5a the front end was dropped at its first read, and in
guests-5b at its second region. The gateway lived.

**Cost.** A guest whose memory faults waits for its QEMU to reconnect. The VMs of one gateway can map 64 TiB in all, counting each VM's memory once for each of its disks. Someone who held many volumes could
halve what was left with each, and so keep new guests out. A connected guest was then disconnected when it asked for more, as it does to migrate.

**Attacked.** The handler and the accesses were read, and nothing was found. With 32 volumes, one tenant left a connected guest no room for its log of dirty pages (guests2-3).
That has [been mended](guests2-3-many-volumes-took-all-the-mappings.md).
