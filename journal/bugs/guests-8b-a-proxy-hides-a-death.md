# guests-8b: a proxy hides a client's death

NVMe hosts were mended first. For NBD no default keeps both promises below, so [one of them has yielded](../older-connections.md): beyond loopback, an older connection is closed when it overwrites a newer one's bytes.

**How it showed.** A proxy held a dead client's write, and passed it on after the client's successor had written the same block. The [probe](../late-writes.md) took the proxy's
acknowledgement for the client's. `behind-proxy = true` prevents that, but only for those who set it. A test showed the same for an NVMe host whose successor has another name or transport.

**Why no default can be safe for NBD.** Two connections are open, the first older than the second. The second writes `new` and is answered. The first then sends a write of `old`, and the second reads. That happens in two worlds:

1. One live client has both. A volume opens "through any number of connections" and each block is linearizable (P29, P3), so the write must be done and the read must return `old`.
2. The first is a proxy's, whose client died before the second was opened. P28 says that the read must return `new`.

In both the gateway receives the same bytes at the same times, from the same addresses if all come through the proxy. It can get no more. An NBD server has no message that a client must answer, so the live client
may stay silent until it has its reply. (Under TLS a request for new keys need not be answered before the client's next data.) The proxy acknowledges whatever it is sent, and may hold the hang-up for any time.
In the first world the gateway must answer the write and the read in some finite time, so it gives the same answers in the second, and one of the two is wrong.
`late.rs` has both worlds: `a_local_client_with_two_connections_overwrites…` and `a_proxy_that_nobody_has_declared_lands_no_dead_clients_write…`. They send the same bytes, and the second was expected to fail until it came from another address.

| default | what it does in the first world, or the second |
| --- | --- |
| only the newest connection writes | cuts off `nbdcopy`, and any VM whose volume somebody has looked at |
| an older connection is closed only if it overwrites a newer one's block | still cuts off the first world's client. Not offering `MULTI_CONN` changes nothing, since two programs may have a connection each |
| such a write waits some time for a hang-up | fails behind a proxy that is slower than that |
| clients name themselves | NBD has no place for it that existing clients fill, so it is a setting again |

**Fix for NVMe.** There the host itself can be made to answer. It keeps one request for an event with its controller, and sends the next only once that has been answered. So a write that is in doubt waits
while the controller reports an event that means nothing, until the next request comes (`nvme/pings.rs`). Nothing that a dead host has left behind can contain that. Linux always keeps such a request.
A host that never sends one is in the position of an NBD client.

**Tests.** `a_proxy_that_nobody_has_declared_lands_no_dead_nvme_hosts_write…` and `an_nvme_host_that_answers_an_event…` fail without the fix. `linux_shows_that_it_is_alive…` pings Linux 6.1 and 6.12.

**Afterwards.** The first reproducer speaks NBD, and sees what it did before.

**Cost.** An NVMe queue's first write after another client's arrival waits for a round trip of the admin queue, and Linux raises a udev event. Behind a declared proxy, such a host no longer has to reconnect.

**Attacked.** The proof was checked independently, and holds. We looked for anything that a server can make an NBD client send, in the protocol and in TLS, and for an answer that suits both worlds.
Acknowledging the old write and dropping it is a wrong answer in the first. Failing it, or closing its connection, is safe but breaks P29. So what is proved is that no default keeps both P28 and P29.
The NVMe fix missed a host whose first request for an event was still in the proxy, which is [gateway4-4](gateway4-fixes-that-cost-too-much.md).

**On loopback,** an older connection now yields to a newer one from another user, control group or machine, which `a_tunnel_on_loopback_lands_no_dead_clients_write…` shows. [replaced-clients](../replaced-clients.md#clients-on-tcp) has the stricter default that we built and did not keep. The bug stays open where both clients come through one tunnel.
