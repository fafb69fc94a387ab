# guests-7, guests-8a, guests-8b: a dead client's write landed on its successor's

**How it showed.** An acknowledged write read back as an older one, whose client had died before its successor connected: if the dead
client was an NVMe host of another name (guests-7), if the volume was shared (guests-8a), or if a proxy stood between (guests-8b).

**Cause.** The [three rules of reconnecting](../../docs/internals/guests.md#reconnecting) reached only NBD connections on the newcomer's own lane,
and took a proxy's acknowledgement for its client's.

**Fix.** NVMe queues are now probed as NBD connections are. A newcomer to a shared volume is announced through the leader to every other
holder, which applies the rules and finishes its older writes, or is ended. With `behind-proxy = true`, an older connection is closed when it tries to write.

That last has to be a setting. Through a proxy, a dead client's write and a live client's second connection send the same bytes, and
a volume must open through any number of connections by default.

The announcement is not a revision of the volume. A holder that is paused for a snapshot could not finish its writes, and the snapshot would wait for it in turn.

**Tests.** The last four in `late.rs`, and two of the simulator's `gateways` stories. Every seed now checks shared volumes for late writes across gateways.

**Afterwards.** The reproducers of guests-7 and guests-8a saw no late write. Nor did that of guests-8b with the setting; without it, it sees the same as before.

**Cost.** An NVMe queue's first write after another client's arrival waits a round trip, and holds up its queue until it is done.
Each new client of a shared volume needs a quorum of monitors, and waits for the other holders' writes. If a holder is cut off from the monitors, the newcomer
waits 5 s, and that lane loses all its guests. Behind a proxy, a writer must reconnect after anyone else has connected, and on a shared volume after a reload. There are three new messages.

**Attacked.** On four shared volumes and three gateways, 927 clients died with slow writes on their way, and each had a successor on another gateway. Meanwhile there were 111 reloads,
152 snapshots, 26 unsharings and 9 killed leaders. No late write landed; in a build without the announcement and the drain, one did. An NVMe host that waited to be asked for its data, with digests and up
to 14 writes at once, saw no stray byte through 483 arrivals. A new client waited 5.0 s beside a dead or paused holder, 0.1 s for a new leader, and not at all beside a gateway that had restarted.
With no monitors it was refused after 8 s, even on a gateway that had the volume open, whose other clients went on.
Without `behind-proxy`, that left guests-8b open. [Its own page](guests-8b-a-proxy-hides-a-death.md) says how it was mended.
