"""What a volume may hold, judged from the requests and answers alone.

At most one change is in flight on a block, so its values come in a known order. A read must return
a value that was current, or on its way, at some moment of the read; once the new value has been
seen or acknowledged, the old one is gone. That is linearizability, with no search.
"""

import collections
import time

BLOCK = 4096
ZEROES = bytes(BLOCK)


class Wrong(Exception):
    pass


def blocks_of(offset, length):
    return range(offset // BLOCK, (offset + length + BLOCK - 1) // BLOCK)


class Block:
    __slots__ = "value", "coming", "busy", "strays", "readers", "record"

    def __init__(self):
        self.value, self.coming, self.busy = ZEROES, None, False
        self.strays, self.readers = [], []
        self.record = collections.deque(maxlen=12)

    def note(self, what, value):
        self.record.append((time.time(), what, value[:8]))


class Shadow:
    """On a shared volume, a change that was never answered may land at any later time."""

    def __init__(self, name, shared):
        self.name, self.shared = name, shared
        self.blocks = collections.defaultdict(Block)

    def is_free(self, offset, length):
        blocks = (self.blocks[number] for number in blocks_of(offset, length))
        return not any(block.busy or block.coming for block in blocks)

    def begin_change(self, offset, data):
        for number in blocks_of(offset, len(data)):
            block, start = self.blocks[number], number * BLOCK - offset
            part, at = data[max(start, 0):start + BLOCK], max(-start, 0)
            block.coming, block.busy = block.value[:at] + part + block.value[at + len(part):], True
            block.note(f"change {offset}+{len(data)} to", block.coming)
            for allowed in block.readers:
                allowed.append(block.coming)

    def end_change(self, offset, length, is_done):
        """A change that is not done stays in doubt, until a read shows what became of it."""
        for number in blocks_of(offset, length):
            block = self.blocks[number]
            block.busy = False
            block.note("acknowledged" if is_done else "left in doubt", b"")
            if block.coming and is_done:
                block.value, block.coming = block.coming, None
            elif block.coming and self.shared:
                block.strays.append(block.coming)
                block.coming = None

    def in_doubt(self):
        return [number for number, block in self.blocks.items() if block.coming and not block.busy]

    def begin_read(self, offset, length):
        ticket = []
        for number in blocks_of(offset, length):
            block = self.blocks[number]
            allowed = [block.value, block.coming]
            block.readers.append(allowed)
            ticket.append((number, allowed, block.coming if not block.busy else None))
        return ticket

    def end_read(self, ticket, data):
        """Reads are of whole blocks. `data` is None if there was no answer."""
        for index, (number, allowed, doubted) in enumerate(ticket):
            block = self.blocks[number]
            block.readers = [other for other in block.readers if other is not allowed]
            if data is not None:
                self.observe(number, data[index * BLOCK:(index + 1) * BLOCK], allowed, doubted)

    def observe(self, number, seen, allowed, doubted):
        block = self.blocks[number]
        block.note("read", seen)
        if seen not in allowed and seen not in block.strays:
            lines = (f"  {at:.6f} {what} {value.hex()}" for at, what, value in block.record)
            raise Wrong(f"{self.name}, block at {number * BLOCK}:\n" + "\n".join(lines))
        if seen == block.coming and seen not in block.strays and seen not in allowed[:1]:
            # An earlier value may equal this one, as two trims do. Then it shows nothing.
            if allowed.count(seen) == 1:
                block.value, block.coming = seen, None
        elif doubted is not None and doubted is block.coming:
            block.coming = None
