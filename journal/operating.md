# The command line, `up`, credentials and metrics

## A command never asks which monitors are well

It must get past a paused monitor in two seconds, and say "no quorum" in ten. A paused process still accepts connections,
so trying each monitor in turn needs a timeout, and no value suits both that and a list of 60,000 volumes. Instead the
client asks one monitor, asks the next as well 200 ms later, and takes the first answer. That is safe because any monitor
forwards to the leader, and a change carries a key under which it takes effect once.

`bench/commands`, on three quiet 8-core machines at bc195cb, with 1 GiB disk files; the worst of all runs:

| | took | limit |
| --- | --- | --- |
| `up`, until six nodes serve | 0.59 s | 5 s |
| `volume create`, just after the leader is paused (nine times) | 0.62 s | 2 s |
| `status` says that there is no quorum | 7.01 s | 10 s |
| creating 60,000 volumes, 1,000 to a log entry | 0.44 s | 60 s |
| listing them | 0.07 s | 1 s |

The keys opened a hole that we saw while writing `join`, which strangers may call. Someone who sent another's key would be
handed the remembered answer, a member's number, without a valid token. So that key is a hash of the request, and queries
get a fresh one.

## `up` finds its processes by their arguments

Anyone may restart a member from its `argv`, so remembered process ids go stale, and a killed `up` leaves orphans.
Searching `/proc` for the members' own command lines covers both, and lets `node add` start a node with no channel to `up`.

It stops them with SIGINT, which ends a daemon at once, as a crash would. SIGTERM would have every node try to hand over to
others that are stopping too.

A wrong assumption: that a node's own error was enough when its disk does not fit. Six nodes preallocating 4 GiB each on a
smaller file system all failed clearly, and left it full. `up` now checks the room first, and a first start that fails
removes what it made.

## Only an admin renews a credential

Letting a holder renew its own would be handier for 1,500 nodes. But a thief could then renew too, and outrun a revocation
by serial number. So only an admin or a token gets a certificate signed, the monitors record each before it is handed out,
and `credential revoke NAME` covers them all. Credentials last five years to make up for it.

A token carries the authority's whole certificate, which makes it about 700 characters long. A fingerprint would be shorter,
and would need a certificate verifier of our own.

Revocation had a hole that we found by reading, and then showed with a test. Each monitor checked a caller against its own
list, and passed the request to the leader once there was one. So a revoked admin only had to knock on a monitor as it
restarted. A change now costs one more round through the quorum, to ask the leader about the caller.

## Metrics cost nothing until they are scraped

The data path keeps plain integers that only its own thread touches. A scrape asks that thread for a copy, and one other
thread, which also watches the credential's file, turns it into text. A node has 40 series. We wrote the text format
ourselves, in some 50 lines: `prometheus-client` wants to own the counters, as atomics, or else a collector that is no shorter.
A real Prometheus and `promtool check metrics` test it.

The dashboard does not need Prometheus. Each busy gateway lane sends the leader one histogram a second and a line for each
busy volume, and the leader keeps ten minutes in memory. A new leader starts with an empty chart. The heat map's shades are
multiples of the median disk, so the same picture works for NVMe and for hard disks. We looked at it live with 12 and 60
nodes; with the recorded status of a real, healthy cluster of 1,500; and at 1,500 in 50 racks, with the 60 nodes' figures
repeated. It takes a third of a screen, and one sick disk stands out.

## The units, under a real systemd

`systemd-analyze` checks them on every test run, but cannot say whether the daemons survive the hardening. So once, at
bc195cb, we installed the package on a throwaway machine, booted systemd in a container, and followed `docs/operating/deploy.md` with
loop devices: init, three joins, a gateway, load, a renewal, a restart and removal. All worked, with io_uring. A node gets its
one device by `chown`, since the `disk` group would open every disk on the machine to it.

We did it again after the changes below, with files for disks, and added a relay, a replaced disk, a reinstalled machine, a
restore, and a guest under libvirt 9.0 on both transports. Reading the result as an attacker showed what the first try
had missed. One group served for everything, so the QEMU that we told operators to add to it could read the gateway's
key, and on a machine with a monitor, the cluster's signing key. So could any node. Monitors now have a user of their own,
and the sockets a group of their own.

## Metrics beyond loopback

They name tenants' volumes and show their load, and `join` put them on the cluster's network in the clear.

| option | verdict |
| --- | --- |
| Loopback by default | Safe, and useless to a central Prometheus: everyone would turn it off |
| A bearer token | A second kind of secret to issue and revoke, sent in the clear |
| **The admin API's rule: TLS and a read-only credential** | Chosen. No new setting, and revocation already works |

Prometheus checks one server name for a whole job, so every daemon's certificate also bears `metrics.ballast`.

## Replacing the authority

Cross-signing would need two rounds of renewal, but the authority's certificate forbids an intermediate, and curl,
Prometheus and browsers would each have to build the longer chain. Instead a credential may carry two authorities, and
there are three rounds: trust the new one, sign with it, drop the old. That took no change to the protocol or the monitors'
state. The price is that the cluster cannot tell when a round is complete: the monitors know what they signed, not what was
installed. Each daemon therefore shows the authorities that it trusts as a metric, and the operator looks.

## A fresh machine, and a small one

We followed the README as a normal user in a new Debian 12 from `debootstrap`, given only Rust 1.95, `cargo-nextest` and the
downloaded crates. `scripts/start` failed for want of a C compiler, and now installs one. A normal user's cluster tests took
turns on one loopback and skipped every cut, so `scripts/test` now runs them in a user namespace. That first failed on two
things: `nft` is not on such a user's path, and the namespace has no `nobody` to drop to.

Each run below was confined to two cores of a busy machine, at a raised priority. No limit was changed for them.

| commit | where, and as whom | passed | took |
| --- | --- | --- | --- |
| 95379ec | the usual machine, root | 386 of 386 | 41 min |
| between 4339046 and 6b15b36 | fresh, a normal user with no user namespace | 410 of 410; 15 were skipped, mostly those that cut links | 47 min |
| 3b399a9 | fresh, a normal user; in three parts, each on its own two cores | 445 of 445 | 54 min in all |
