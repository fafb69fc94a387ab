# vhost-user-blk: our own control plane and ring, and what the transport buys

## Libraries

The plan was `vhost`, `virtio-queue` and `vm-memory`. After reading them (0.18) we kept only the last.

- `vhost` cannot send the message that announces a new size. Its handler also blocks, so each device would need a thread, and a
  lock shared with the lane. Our control plane is 400 lines, never blocks, and runs on the lane.
- `virtio-queue` cannot rebuild a chain from its head, which redoing requests after a restart needs. And its iterator just
  ends at a descriptor that is unreadable or loops, so the caller cannot tell a malformed chain from a short one.

The risk is in misreading the protocol, so the tests use two front ends that we did not write: QEMU and libblkio.

## In-flight tracking

*Superseded by [vms-1](bugs/vms-1-owed-requests-did-not-migrate.md): the record is now in the used ring.*

The specification suggests a layout with a counter for each request and a list of the last batch. The front end never looks
inside, and block requests have no order, so ours is one word for each chain: idle, taken, or *returning at place p*. The last
state closes the window between publishing the used index and clearing the word. Every step is then a single store.

We removed the tracking to see which tests would notice. The QEMU test, with three kills of the gateway, did not: an emulated
guest seldom has one request overtake another at the moment of a kill. Nor did the live migration notice the removal of the
log of dirty pages. Each therefore has a direct test as well, and a pass under QEMU should be read as no more than compatibility.

## Hostile memory

Checksumming a write in the guest's buffer and sending it from there would save one copy. But the guest could then make the
checksum and the data differ, and every retry could carry other bytes. We copy first. A front end can also shrink the file
behind its memory, and the next touch would kill the gateway with SIGBUS. Demanding sealed memory would shut out hugetlbfs
files, so a handler maps a private page in its place. (That alone gave [wrong answers](bugs/guests-4-faults-in-guest-memory.md).)

## Operating it

A gateway stores nothing, yet must listen again after a restart, before any operator acts. A list in the configuration would
need a reload, and a socket for each of 60,000 volumes is absurd. The stale sockets that a dead gateway leaves are that record.

## The two transports

`scripts/compare-transports 4` at `9b1fcb5`, on a quiet 32-core EPYC: one volume, nine nodes in memory, 4 KiB, every read
checked. The clients are `ballast bench` and libblkio. The worst of three runs, for each figure:

| | NBD over TCP | NBD over a Unix socket | vhost-user-blk |
| --- | --- | --- | --- |
| depth 1, read: median / p99 | 262 / 525 µs | 218 / 398 µs | 196 / 357 µs |
| depth 1, write: median / p99 | 460 / 839 µs | 458 / 791 µs | 432 / 758 µs |
| depth 128, reads a second | 102,000 | 101,000 | 78,000 (the others 103,000 and 106,000) |
| depth 128, 70% reads | 90,000 | 100,000 | 93,000 |
| depth 128, writes | 85,000 | 84,000 | 88,000 |
| the gateway's CPU for each request, 70% reads | 11.3 µs | 10.1 µs | 10.2 µs |

We expected rings to be clearly faster at depth. They are not: one system call already carries dozens of NBD requests, and the
lane's core goes to the links and the nodes' wake-ups either way. What vhost-user-blk really saves a VM is QEMU's own block
layer and its NBD client, which these clients leave out and which we have not measured.

## Measured again

`scripts/compare-transports` runs one volume on nine nodes with disks in memory, through `ballast bench` for NBD and libblkio
for vhost-user-blk. At `72cb278`, on a quiet 32-core machine, 4 KiB, each figure the worst of three runs of 4 s:

| | NBD over TCP | NBD over a Unix socket | vhost-user-blk |
| --- | --- | --- | --- |
| depth 1, read: median / p99 | 282 / 775 µs | 307 / 874 µs | 169 / 511 µs |
| depth 1, write: median / p99 | 470 / 1,003 µs | 498 / 1,133 µs | 474 / 1,321 µs |
| depth 128, reads a second | 98,000 | 106,000 | 100,000 |
| depth 128, 70% reads | 100,000 | 99,000 | 97,000 |
| depth 128, writes | 56,000 | 58,000 | 53,000 |
| the gateway's CPU for each request, 70% reads | 10.1 µs | 10.4 µs | 9.2 µs |

At depth they are alike, since a lane's time goes to the links and not to the guest. Writes at depth were 85,000 a second in
[an earlier run](#the-two-transports), before lanes batched them; we have not looked for the cause of the fall. At `0fe9107`, on another machine of the same kind,
medians at depth 1 were 10 to 47% lower, and rates at depth up to 18% higher. The two commits were not run side by side.
