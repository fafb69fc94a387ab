"""A process that works on one volume, and checks every answer against the volume's shadow."""

import collections
import multiprocessing
import os
import random
import select
import time
import traceback

from links import Broken, Nbd, Vhost
from shadow import BLOCK, ZEROES, Shadow, Wrong, blocks_of

CHUNK = 4 << 20
# The start of each chunk gets the requests, so that little data involves many groups.
REACH = 128 << 10
SEGMENT = 256 << 10


class Tenant(multiprocessing.Process):
    """`places` are NBD URIs, all in use at once, or the path of one vhost-user socket.

    One that `roams` uses its places in turn, and leaves each with requests in flight. A gateway that has lost it
    is then barred, so it is given the `cluster`, to say when it is refused that its old connections have ended.
    """

    def __init__(self, name, chunks, places, shared=False, rate=1500, roams=False, tolerated=(), shadow=None,
                 cluster=None):
        super().__init__(name=name, daemon=True)
        self.chunks, self.places, self.rate = chunks, places, rate
        self.roams, self.tolerated, self.cluster = roams, tolerated, cluster
        self.shadow, self.random = shadow or Shadow(name, shared), random.Random(name)
        self.is_vhost = not places[0].startswith("nbd")
        self.links, self.open, self.counts = [], {}, collections.Counter()
        self.near, self.far = multiprocessing.Pipe()
        self.is_held, self.has_ever_connected = False, False
        self.start()

    def order(self, what, patience=120):
        """`audit` reads everything back. `hold` and `go` stop and start the load."""
        self.near.send(what)
        if not self.near.poll(patience):
            raise Wrong(f"{self.name} is still waiting, after {patience} s")
        return self.hear()

    def hear(self):
        """The answer to an order, if one has come. Raises what the tenant has found wrong."""
        answer = self.near.recv() if self.near.poll() else None
        if isinstance(answer, str):
            raise Wrong(answer)
        return answer

    def run(self):
        try:
            while True:
                order = self.far.recv() if self.far.poll(0.01 if self.is_held else 0) else None
                self.is_held = {"hold": True, "go": False}.get(order, self.is_held)
                if order == "audit":
                    self.persist(self.audit)
                elif order == "hold":
                    self.persist(self.finish)
                elif not self.is_held:
                    self.persist(self.volley)
                if order:
                    self.far.send(self.counts)
        except Exception as error:
            self.far.send(f"WRONG ANSWER: {error}" if type(error) is Wrong else traceback.format_exc())
            time.sleep(3600)

    def persist(self, work):
        while True:
            try:
                if not self.links:
                    self.connect()
                return work()
            except Broken as error:
                self.counts["broken"] += len(self.links) == len(self.places)
                self.hang_up()
                if self.roams and "policy" in str(error):
                    self.cluster.attempt("volume", "forget-guests", self.name)
                time.sleep(0.05)

    def connect(self):
        for place in [self.random.choice(self.places)] if self.roams else self.places:
            self.links.append(Vhost(place) if self.is_vhost else Nbd(place))
        for number in self.shadow.in_doubt():
            self.send("read", number * BLOCK, BLOCK)
        if self.has_ever_connected:
            self.audit()
        self.has_ever_connected = True

    def hang_up(self):
        for link in self.links:
            link.close()
        for abandon in self.open.values():
            abandon()
        self.links, self.open = [], {}

    def volley(self):
        began, count = time.monotonic(), self.random.randint(1, 16)
        for _ in range(count):
            self.send(*self.draw())
        if self.roams and self.random.random() < 0.01:
            raise Broken("moving on")
        while (left := began + count / self.rate - time.monotonic()) > 0:
            self.pump(left)
        self.pump(0)

    def draw(self):
        roll = self.random
        chunk = roll.randrange(self.chunks if roll.random() < 0.6 else min(self.chunks, 3))
        kind = roll.choices(["read", "write", "trim", "zero"], [45, 51, 2, 2])[0]
        units = [BLOCK] * 3 + [512] + [1] * (not self.is_vhost)
        unit = BLOCK if kind in ("read", "trim") or self.shadow.shared else roll.choice(units)
        most = roll.choices([BLOCK, 8 * BLOCK, 600 << 10], [80, 19.8, 0.2])[0]
        offset = chunk * CHUNK + unit * roll.randrange(REACH // unit)
        if roll.random() < 0.0002 and not self.shadow.shared:
            return "trim", chunk * CHUNK, CHUNK
        return kind, offset, unit * roll.randint(1, most // unit)

    def links_for(self, _kind):
        return self.links

    def send(self, kind, offset, length):
        while not (links := [link for link in self.links_for(kind) if link.has_room()]):
            self.pump(0.05)
        shadow, data, key, sent = self.shadow, None, object(), time.monotonic()
        if kind == "read":
            ticket = shadow.begin_read(offset, length)
            end = lambda answer: shadow.end_read(ticket, answer)
        elif shadow.is_free(offset, length):
            data = os.urandom(length) if kind == "write" else None
            shadow.begin_change(offset, data or bytes(length))
            end = lambda answer: shadow.end_change(offset, length, answer is not None)
        else:
            return

        def done(error, answer):
            if error and (kind == "read" or error not in self.tolerated):
                raise Wrong(f"{self.name}: error {error} for {kind} {offset}+{length}")
            del self.open[key]
            end(None if error else answer or b"")
            self.answered("refused" if error else kind, offset, length, sent)

        self.open[key] = lambda: end(None)
        self.random.choice(links).submit(kind, offset, length, data, done)

    def answered(self, kind, offset, length, sent):
        waited = int(1e3 * (time.monotonic() - sent))
        self.counts[kind] += 1
        if waited > self.counts["longest ms"]:
            self.counts["longest ms"], self.counts["longest ended at"] = waited, time.time()

    def pump(self, patience):
        readable, writable = (sum(lists, []) for lists in zip(*(it.watched() for it in self.links)))
        select.select(readable, writable, [], patience)
        for link in self.links:
            link.pump()

    def finish(self):
        while self.open:
            self.pump(0.05)

    def audit(self):
        """Reads back every block ever touched, and asks which of them the server calls holes."""
        self.finish()
        for piece in sorted({number // 32 for number in self.shadow.blocks}):
            self.send("read", piece * 32 * BLOCK, 32 * BLOCK)
        self.finish()
        if not self.is_vhost:
            for chunk in self.random.sample(range(self.chunks), min(self.chunks, 16)):
                self.check_holes(chunk * CHUNK)

    def check_holes(self, offset):
        for hole in self.links[0].holes(offset, REACH):
            for number in blocks_of(hole.start, len(hole)):
                block = self.shadow.blocks[number]
                if ZEROES not in [block.value, *block.strays]:
                    raise Wrong(f"{self.name}: the block at {number * BLOCK} is called a hole")


class Echo(Tenant):
    """Reads each change back as soon as it is acknowledged, and frees whole segments often."""

    def __init__(self, *arguments, **habits):
        self.unread = collections.deque(maxlen=64)
        self.last_acknowledged_was_sent = multiprocessing.Value("d", 0, lock=False)
        super().__init__(*arguments, **habits)

    def answered(self, kind, offset, length, sent):
        super().answered(kind, offset, length, sent)
        if kind != "read":
            self.unread.append(offset // BLOCK * BLOCK)
        if kind == "write":
            self.last_acknowledged_was_sent.value = max(self.last_acknowledged_was_sent.value, sent)

    def pump(self, patience):
        super().pump(patience)
        while self.unread and any(link.has_room() for link in self.links):
            self.send("read", self.unread.pop(), BLOCK)

    def draw(self):
        kind, offset, length = super().draw()
        if self.random.random() < 0.005:
            start = offset // CHUNK * CHUNK + SEGMENT * self.random.randrange(2)
            return self.random.choice(["trim", "zero"]), start, SEGMENT
        is_at_an_edge = offset // CHUNK % 2 and length < SEGMENT
        return kind, offset + is_at_an_edge * SEGMENT * 3 // 4, length


class Onlooker(Echo):
    """Changes a shared volume through its second gateway, and reads through the first while that has room."""

    def links_for(self, kind):
        return self.links[:1] if kind == "read" and self.links[0].has_room() else self.links[1:]
