# An older NBD connection yields to a newer one

## The problem

Behind a proxy, a dead client's late write and a live client's write on its first connection are [the same bytes](bugs/guests-8b-a-proxy-hides-a-death.md). One of two promises must yield: that a late write never lands on a
successor's, or that a volume can be used through any number of connections. We kept the first, since only it guards data, and narrowed the second as little as we could.

## The options

| rule | what it breaks |
| --- | --- |
| only the newest connection writes, as under `behind-proxy` | fio's jobs on separate ranges. A mere `qemu-img info` gave EIO to a QEMU without `reconnect-delay`. |
| **a newer connection's first write closes the older ones** | Any use of two writing connections. An attachment has one client, so this is the rule for tokens, on every address. |
| **an older connection is closed when it overwrites what a newer one has written** | Only overwrites across connections, as in `bench --connections 3` from another machine. This is the rule for bare names from beyond loopback. |
| the same on loopback | Local tools that use several connections, for the sake of tunnels that can use an attachment instead. |

`MULTI_CONN` is not offered where a rule applies, so nbdcopy and QEMU use one connection.

## How it is kept

- **Bytes, and not blocks.** A write of part of a block keeps the rest, so only the same bytes can be undone.
- **One map for each volume,** from ranges to the newest connection that wrote them. It is kept only while an older connection that yields is open. A set for each connection would cost each write a pass over all of them.
- **At most 4,096 ranges.** Half of the neighbours are then joined, taking the newer writer. A bitmap with a fixed grain or a Bloom filter would be simpler, but either makes jobs on separate ranges collide sooner or later.
  Joining one writer's ranges first does not: four writers made 100,000 scattered writes each in their own quarters, and none was closed. Jobs that interleave their blocks finely can still be closed needlessly.
- **A check at the start of a write is not enough.** The old write may begin just before the new one and land after it. So the writes of a connection that has a newer one beside it are guarded, as at an arrival.
- **A reload** keeps each connection's rank, and whether any newer one has written. It does not keep where, so such a connection is closed at its next write.

## What could not be removed

We had hoped to delete the probes and `behind-proxy`. Neither could go.

- The probes are the only guard on loopback, and between the gateways of a shared volume, where no lane sees the newer connection's writes. They also keep a dead client's write from landing between its successor's arrival and its first write, so tokens keep them too.
- `behind-proxy` is still what makes a tunnel that ends on loopback safe for bare names, and a shared volume behind a proxy. It no longer closes a token's connection at a mere arrival.

To close a shared volume's remote connection whenever a client arrives elsewhere would make two writers close each other for ever, since each reconnection is an arrival.
