"""A tenant that works with snapshots and clones. Each snapshot is judged against a record of its volume's changes."""

import bisect
import collections
import hashlib
import itertools
import json
import math
import multiprocessing
import os
import random
import subprocess
import time
import traceback

import nbd

from links import Broken, Nbd
from shadow import BLOCK, ZEROES, Shadow, Wrong, blocks_of
from tenant import CHUNK, Echo, Tenant

CHUNKS = 6
# No tenant reaches further into a chunk than this.
REACH = 1 << 20
NUMBERS = [number for chunk in range(CHUNKS) for number in blocks_of(chunk * CHUNK, REACH)]


def require(holds, otherwise):
    if not holds:
        raise Wrong(otherwise)


def wait_for(what, ready, patience=180):
    deadline = time.monotonic() + patience
    while not (answer := ready()):
        require(time.monotonic() < deadline, f"gave up waiting for {what}")
        time.sleep(0.1)
    return answer


class Cluster:
    """Reached only through the command line and `cluster.json`. `scratch` is a folder for streams."""

    def __init__(self, program, folder, scratch):
        self.program, self.folder, self.scratch = program, folder, scratch
        processes = json.loads((folder / "cluster.json").read_text())["processes"]
        self.gateways = [it["nbd"] for it in processes if it["role"] == "gateway"]

    def attempt(self, *words):
        argv = [self.program, "--cluster", self.folder, *map(str, words)]
        return subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def run(self, *words):
        done = self.attempt(*words)
        require(done.returncode == 0, f"{words}: {done.stderr}")

    def ask(self, *words):
        """The command's JSON, or None if it failed."""
        done = self.attempt(*words, "--json")
        return None if done.returncode else json.loads(done.stdout)


def digest(value):
    return hashlib.blake2b(value, digest_size=8).hexdigest()


class RecordingShadow(Shadow):
    """Starts from an image, and writes down when each block's changes were sent and acknowledged."""

    def __init__(self, name, shared, image, path):
        super().__init__(name, shared)
        self.file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        for number, value in image.items():
            self.blocks[number].value = value

    def begin_change(self, offset, data):
        super().begin_change(offset, data)
        numbers = [it for it in blocks_of(offset, len(data)) if it * BLOCK % CHUNK < REACH]
        self.write_down((number, digest(self.blocks[number].coming)) for number in numbers)

    def end_change(self, offset, length, is_done):
        super().end_change(offset, length, is_done)
        self.write_down((it, "done") for it in blocks_of(offset, length) if is_done and it * BLOCK % CHUNK < REACH)

    def write_down(self, events):
        now = time.monotonic()
        os.write(self.file, "".join(f"{now} {number} {what}\n" for number, what in events).encode())


class Record:
    """For each block, its changes in order, as [sent, acknowledged, digest]."""

    def __init__(self, shared, image, path):
        self.shared, self.file = shared, open(path)
        self.changes = {number: [[0, 0, digest(image.get(number, ZEROES))]] for number in NUMBERS}
        self.rest = ""

    def catch_up(self):
        *lines, self.rest = (self.rest + self.file.read()).split("\n")
        for at, number, what in map(str.split, lines):
            if what == "done":
                self.changes[int(number)][-1][1] = float(at)
            else:
                self.changes[int(number)].append([float(at), math.inf, what])

    def judge(self, name, image, began, returned):
        """Finds the earliest moment of the command that explains every block, or raises."""
        self.catch_up()
        held = {number: digest(image[number]) for number in NUMBERS}
        moment, previous = began, None
        while moment != previous:
            previous = moment
            for number, changes in self.changes.items():
                sent = self.earliest_source(changes, held[number], moment)
                if sent > returned:
                    near = changes[max(bisect.bisect(changes, [began]) - 3, 0):][:8]
                    raise Wrong(f"{name} is no moment from {moment} to {returned} (begun {began}): "
                                f"the block at {number * BLOCK} holds {held[number]}, among {near}")
                moment = max(moment, sent)

    def earliest_source(self, changes, value, moment):
        """When the first change to `value` was sent that no change acknowledged before `moment` replaced."""
        floor = max(index for index, change in enumerate(changes) if change[1] < moment)
        strays = [change for change in changes[:floor] if self.shared and change[1] == math.inf]
        return min((sent for sent, _, it in strays + changes[floor:] if it == value), default=math.inf)


class Curator(multiprocessing.Process):
    """Takes, reads, compares, clones, restores and deletes snapshots. To a scenario it is one more tenant."""

    order, hear = Tenant.order, Tenant.hear

    def __init__(self, cluster, seed, tolerated):
        super().__init__(name="curator")
        self.cluster, self.random, self.tolerated = cluster, random.Random(seed), tolerated
        self.tenants, self.records, self.images = {}, {}, {}
        self.numbers, self.counts = itertools.count(), collections.Counter()
        self.near, self.far = multiprocessing.Pipe()
        self.start()

    def run(self):
        try:
            for name, shared in ("private", False), ("common", True):
                self.cluster.run("volume", "create", name, "--size", CHUNKS * CHUNK, *["--shared"] * shared)
                self.serve(name, shared, {})
            self.work()
        except Exception as error:
            self.far.send(f"WRONG ANSWER: {error}" if type(error) is Wrong else traceback.format_exc())
            time.sleep(3600)

    def work(self):
        deeds = [self.take] * 5 + [self.reread] * 3 + [self.compare, self.delete, self.clone] * 2
        deeds += [self.roll_back, self.flatten, self.retire, self.back_up]
        is_held = False
        while True:
            if self.far.poll(0.05):
                order = self.far.recv()
                is_held = {"hold": True, "go": False}.get(order, is_held)
                self.far.send(self.obey(order))
            elif not is_held:
                (self.random.choice(deeds) if self.images else self.take)()
            for tenant in self.tenants.values():
                tenant.hear()

    def obey(self, order):
        for name in list(self.images) * (order == "audit"):
            self.reread(name)
        counts = collections.Counter(self.counts)
        for tenant in self.tenants.values():
            add(counts, tenant.order(order))
        return counts

    def attempt(self, *words):
        began = time.time()
        done = self.cluster.attempt(*words)
        print(f"{began:.3f} to {time.time():.3f} curator:", *words, "->", done.stderr.strip() or "done", flush=True)
        self.counts[" ".join(words[:2]) + " failed" * bool(done.returncode)] += 1
        return done.returncode == 0

    def listing(self, *words):
        (answer,) = wait_for(words, lambda: [it for it in [self.cluster.ask(*words)] if it is not None])
        return {it["name"] for it in answer}

    def has_snapshot(self, name):
        volume, snapshot = name.split("@")
        return snapshot in self.listing("snapshot", "list", volume)

    def insist(self, words, is_done=lambda: False):
        wait_for(words, lambda: self.attempt(*words) or is_done(), 90)

    def place(self, gateway, name):
        return f"{self.cluster.gateways[gateway]}/{name}"

    def serve(self, name, shared, image):
        path = self.cluster.folder / "logs" / f"{name}-{next(self.numbers)}.record"
        shadow = RecordingShadow(name, shared, image, path)
        roams = not shared and self.random.random() < 0.5
        places = [self.place(it, name) for it in ([0, 1] if shared or roams else [self.random.randrange(2)])]
        self.records[name] = Record(shared, image, path)
        self.tenants[name] = Echo(name, CHUNKS, places, rate=400, roams=roams, tolerated=self.tolerated, shadow=shadow,
                                  cluster=self.cluster)

    def dismiss(self, name):
        tenant = self.tenants.pop(name)
        tenant.order("hold")
        add(self.counts, tenant.order("audit"))
        tenant.kill()
        tenant.join()

    def read(self, name):
        """Only a broken connection is tried again."""

        def attempt():
            try:
                link = Nbd(self.place(self.random.randrange(2), name))
            except Broken:
                return None
            try:
                data = b"".join(link.handle.pread(REACH, chunk * CHUNK) for chunk in range(CHUNKS))
                require(link.handle.is_read_only(), f"{name} is not read-only")
                return {number: data[at * BLOCK:(at + 1) * BLOCK] for at, number in enumerate(NUMBERS)}
            except nbd.Error as error:
                require(not link.handle.aio_is_ready(), f"reading {name}: {error}")
                return None
            finally:
                link.close()

        return wait_for(f"{name} to open", attempt, 90)

    def pick(self):
        return self.random.choice(list(self.images))

    def take(self):
        volume = self.random.choice(list(self.tenants))
        name, began = f"{volume}@s{next(self.numbers)}", time.monotonic()
        if self.attempt("snapshot", "create", name) or self.has_snapshot(name):
            returned = time.monotonic()
            self.images[name] = self.read(name)
            self.records[volume].judge(name, self.images[name], began, returned)
            self.counts["moments judged"] += 1
        if len(self.images) > 10:
            self.delete()

    def reread(self, name=None):
        name = name or self.pick()
        changed = differences(self.read(name), self.images[name])
        require(not changed, f"{name} has changed, at {changed[:8]}")
        self.counts["snapshots read again"] += 1

    def pick_pair(self):
        """A list of no pair or one: two snapshots of a volume, the older first."""
        pairs = [it for it in itertools.combinations(self.images, 2) if volume_of(it[0]) == volume_of(it[1])]
        return self.random.sample(pairs, min(len(pairs), 1))

    def compare(self):
        for old, new in self.pick_pair():
            if (extents := self.cluster.ask("snapshot", "diff", old, new)) is not None:
                covered = {it * BLOCK for extent in extents for it in blocks_of(extent["offset"], extent["length"])}
                missed = set(differences(self.images[old], self.images[new])) - covered
                require(not missed, f"the diff from {old} to {new} misses {sorted(missed)[:8]}")
                self.counts["diffs judged"] += 1

    def back_up(self):
        """Copies one snapshot whole and the next as a difference. A step may fail, but one that succeeds is right."""
        for old, new in self.pick_pair():
            copy, stream = f"copy-{next(self.numbers)}", self.cluster.scratch / "stream"
            for name, base in (old, []), (new, ["--from", old]):
                stream.unlink(missing_ok=True)
                is_exported = self.attempt("snapshot", "export", name, stream, *base)
                if not (is_exported and self.attempt("snapshot", "import", stream, copy)):
                    break
                changed = differences(self.read(name.replace(volume_of(name), copy, 1)), self.images[name])
                require(not changed, f"the backup of {name} differs, at {changed[:8]}")
                self.counts["backups judged"] += 1
            self.delete_volume(copy)

    def delete_volume(self, name):
        self.insist(["volume", "delete", name, "--yes"], lambda: name not in self.listing("volume", "list"))

    def delete(self, name=None):
        name = name or self.pick()
        self.insist(["snapshot", "delete", name, "--yes"], lambda: not self.has_snapshot(name))
        del self.images[name]

    def clone(self):
        if len(self.tenants) >= 5:
            return self.retire()
        parent, name = self.pick(), f"clone-{next(self.numbers)}"
        self.insist(["volume", "clone", parent, name], lambda: name in self.listing("volume", "list"))
        self.serve(name, False, self.images[parent])

    def roll_back(self):
        name = self.pick()
        self.dismiss(volume_of(name))
        self.insist(["snapshot", "rollback", name, "--yes"])
        # A gateway may have died under the tenant, which has now ended.
        self.insist(["volume", "forget-guests", volume_of(name)])
        self.serve(volume_of(name), self.records[volume_of(name)].shared, self.images[name])

    def clones(self):
        return [name for name in self.tenants if name.startswith("clone")]

    def flatten(self):
        if self.clones():
            self.attempt("volume", "flatten", self.random.choice(self.clones()))

    def retire(self):
        """Deletes a clone with its snapshots, which may be the parents of others."""
        for name in self.random.sample(self.clones(), min(len(self.clones()), 1)):
            self.dismiss(name)
            self.delete_volume(name)
            self.images = {it: image for it, image in self.images.items() if volume_of(it) != name}


def volume_of(snapshot):
    return snapshot.split("@")[0]


def differences(one, other):
    return [number * BLOCK for number in NUMBERS if one[number] != other[number]]


def add(total, counts):
    longest = max(total["longest ms"], counts["longest ms"])
    total.update({kind: count for kind, count in counts.items() if not kind.startswith("longest")})
    total["longest ms"] = longest
