"""Short stalls on every node at once, so that drops, replays and promotions race with heavier faults."""

import collections
import contextlib
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time

from faults import Operator, after, crash, crash_in_start, isolate, lose_power, pause
from links import Nbd
from mishaps import overwrite, written_blocks
from rewinds import go_on_from
from shadow import BLOCK
from stage import require, wait_for
from tenant import CHUNK, Tenant

SEGMENT = 256 << 10
# The sets of addresses whose packets are lost, and the rule for each.
LOSSES = {
    "deaf": "ip daddr @deaf",
    "mute": "ip saddr @mute",
    "lossy": "ip daddr @lossy numgen random mod 3 0",
    "deaf_to_data": "ip daddr @deaf_to_data meta l4proto udp",
    "mute_to_monitors": "ip saddr @mute_to_monitors meta l4proto tcp",
    "deaf_to_monitors": "ip daddr @deaf_to_monitors meta l4proto tcp",
}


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


def admit_echo(stage, name, chunks, gateways, kind=Echo, **habits):
    stage.run("volume", "create", name, "--size", chunks * CHUNK, *["--shared"] * ("shared" in habits))
    places = [f"{stage.processes[f'gateway-{number}']['nbd']}/{name}" for number in gateways]
    stage.tenants.append(kind(name, chunks, places, rate=700, **habits))
    return stage.tenants[-1]


def nft(script):
    subprocess.run(["nft", script], check=True)


def hinder(stage, name, dice):
    """Begins one light fault, and returns what ends it."""
    has_injector = stage.fuse and name.startswith("node")
    kind = dice.choice(["pause", "loss"] + ["disk"] * 3 * bool(has_injector))
    if kind == "pause":
        return pause(stage, name)
    if kind == "disk":
        stage.disk(name, dice.choice(["stall", "stall", "stall", "slow 20 20 1", "slow 0 60 0.2"]))
        return lambda: stage.disk(name, "heal")
    element = f"element ip flutter {dice.choice(list(LOSSES))} {{ {stage.processes[name]['host']} }}"
    stage.note("add", element)
    nft(f"add {element}")
    return lambda: (nft(f"delete {element}"), stage.note("delete", element))


@contextlib.contextmanager
def flutter(stage, rest=0.5, names=None):
    """Each process is hindered for 5 to 320 ms, again and again, and regardless of the others."""
    nft("add table ip flutter; add chain ip flutter input { type filter hook input priority 0; }")
    for name, rule in LOSSES.items():
        nft(f"add set ip flutter {name} {{ type ipv4_addr; }}; add rule ip flutter input {rule} drop")
    is_over = threading.Event()

    def plague(name, dice):
        mean_rest = rest if name.startswith("node") else 6 * rest
        while not is_over.wait(dice.expovariate(1 / mean_rest)):
            undo = hinder(stage, name, dice)
            time.sleep(0.005 * 64 ** dice.random())
            undo()

    seeded = [(name, random.Random(stage.random.random())) for name in names or stage.names()]
    threads = [threading.Thread(target=plague, args=it, daemon=True) for it in seeded]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        is_over.set()
        for thread in threads:
            thread.join()
        nft("delete table ip flutter")
        stage.note("the flutter ends")


def raise_cluster(stage, disk_size=1 << 30, **counts):
    stage.DISK_SIZE = disk_size
    stage.up(**counts)
    for name in stage.names("node") * bool(stage.fuse):
        stage.disk(name, "volatile on")


def set_up(stage, **counts):
    raise_cluster(stage, **counts)
    admit_echo(stage, "echo", 24, [0])
    admit_echo(stage, "shared-echo", 12, [0, 1], shared=True)
    stage.admit("roaming", 8, [0, 1], roams=True, rate=500)
    stage.admit("vhost", 24, [1], vhost=True, rate=500)
    time.sleep(1)


def black_out(stage, *names):
    """A true power cut: unsynced sectors are torn, and the markers go."""
    disks = [name for name in names if name.startswith("node") and stage.fuse]
    others = [name for name in names if name not in disks]
    stage.note("power cut", *names)
    stage.cut_power(*names, first=lambda: (stage.kill(*others), lose_power(stage, *disks)))
    return lambda: stage.start(*names)


def strike(stage, is_over, names=None):
    """One or two processes at a time are killed, paused or lose power."""
    while not is_over():
        victims = set(stage.random.sample(names or stage.names() + stage.names("node") * 2, stage.random.randint(1, 2)))
        menu = [crash, crash, crash_in_start, pause, black_out, black_out]
        undos = [stage.random.choice(menu)(stage, name) for name in sorted(victims)]
        for undo in undos:
            time.sleep(stage.random.choice([0, 0.05, 0.3, 1.5]) * stage.random.random())
            undo()
        time.sleep(stage.random.uniform(0.2, 2))


def settle(stage):
    """Ends the probations that a flutter has earned, and reads everything back."""

    def is_healthy():
        status = stage.ask("status") or {"nodes": []}
        for node in status["nodes"]:
            if node["state"] == "sidelined":
                stage.attempt("node", "readmit", node["name"])
        return stage.is_healthy()

    stage.tell_tenants("audit")
    status = wait_for("a healthy cluster", is_healthy)
    stage.note("healthy at epoch", status["epoch"], "after lags:", *(it["times_lagging"] for it in status["nodes"]))


def leave_only(stage, survivor):
    """Once all three nodes are acting, empties two, so that every later answer comes from the third's copy."""
    stage.tell_tenants("hold")
    settle(stage)
    others = [name for name in stage.names("node") if name != survivor]
    stage.kill(*others)
    for name in others:
        stage.wipe(name)
    stage.start(*others)
    time.sleep(2)
    go_on_from(stage, survivor)
    stage.tell_tenants("go")


def forget_in_turn(stage, rounds):
    """One disk at a time returns empty or old. Two copies have every write, so none may be lost."""
    for _ in range(rounds):
        name, other = stage.random.sample(stage.names("node"), 2)
        with flutter(stage, rest=0.3):
            time.sleep(stage.random.uniform(0.5, 2))
            stage.kill(name)
            saved = stage.back_up(name)
            stage.start(name)
            time.sleep(stage.random.choice([0.3, 0.6, 1, 2]))
            gateways = stage.names("gateway")
            start = black_out(stage, name, *stage.random.choice([[], [other], gateways, [other, *gateways]]))
            stage.roll_back(name, saved) if stage.random.random() < 0.75 else stage.wipe(name)
            saved.unlink()
            start()
            time.sleep(2)
        settle(stage)


def rot_in_turn(stage):
    """Bytes change anywhere on one disk at a time, while its node lags and returns."""
    for name in stage.names("node"):
        with flutter(stage, rest=0.3):
            for _ in range(4):
                time.sleep(0.7)
                for offset in stage.random.sample(written_blocks(stage.storage(name)), 40):
                    overwrite(stage.storage(name), offset + stage.random.randrange(BLOCK), stage.random.randbytes(1))
            stage.kill(name, how=stage.random.choice([signal.SIGKILL, signal.SIGTERM]))
            stage.start(name)
            time.sleep(2)
        settle(stage)
        stage.run("scrub", "--wait")
        settle(stage)


def flutter_alone(stage):
    set_up(stage)
    with flutter(stage):
        time.sleep(30)
    settle(stage)


def flutter_and_crashes(stage):
    set_up(stage, nodes=5)
    stage.run("config", "set", "rebuild-after", "3s")
    operator = Operator(stage)
    with flutter(stage):
        strike(stage, after(45))
    operator.finish()
    settle(stage)


def flutter_and_one_away(stage):
    """A node goes while others lag. Its groups must serve without it, and with no operator."""
    set_up(stage, nodes=3)

    def hang(stage, name):
        stage.send(name, signal.SIGSTOP)
        return lambda: (stage.kill(name), stage.start(name))

    for fault in [crash, black_out, pause, isolate, hang] * 2:
        name = stage.random.choice(stage.names("node"))
        with flutter(stage, rest=0.2):
            time.sleep(stage.random.uniform(0.5, 2))
            undo = fault(stage, name)
        if fault in (pause, hang):
            stage.send(name, signal.SIGSTOP)
        stage.tell_tenants("audit")
        undo()
        settle(stage)


def islands(stage):
    """A gateway and a node hear only each other, so neither learns that the node has been dropped."""
    raise_cluster(stage, nodes=3)
    for number in range(3):
        admit_echo(stage, f"onlooker-{number}", 2, [0, 1], kind=Onlooker, shared=True)
    for _ in range(30):
        island = ["gateway-0", stage.random.choice(stage.names("node"))]
        mainland = [name for name in stage.names() if name not in island]
        stage.cut(mainland, island)
        if stage.random.random() < 0.5:
            stage.cut(island, mainland)
        time.sleep(stage.random.choice([0.05, 0.3, 1]))
        stage.mend_links()
        time.sleep(stage.random.uniform(0.1, 1))
    settle(stage)


def flutter_on_a_bad_network(stage):
    """Packets are short, and those that carry data are lost, doubled and spoilt."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    set_up(stage, nodes=5)
    nft("add table ip weather; add chain ip weather output { type filter hook output priority 0; }")
    nft("add chain ip weather input { type filter hook input priority 0; }")
    sometimes = "meta l4proto udp numgen random mod 50 0"
    nft(f"add rule ip weather input {sometimes} drop")
    nft(f"add rule ip weather output {sometimes} @th,512,8 set 90")
    nft(f"add rule ip weather output {sometimes} dup to ip daddr device lo")
    with flutter(stage):
        strike(stage, after(30))
    nft("delete table ip weather")
    settle(stage)


def flutter_at_peak(stage):
    """Deep queues of large and small writes overflow what is retained for a laggard."""
    set_up(stage, nodes=5)
    hogs = []
    for size in "4k", "1M":
        stage.run("volume", "create", f"hog-{size}", "--size", "96M")
        uri = f"{stage.processes['gateway-0']['nbd']}/hog-{size}"
        fio = ["fio", "--name=hog", "--ioengine=nbd", f"--uri={uri}", "--size=96M", "--iodepth=32", "--thread"]
        hogs.append(stage.spawn([*fio, "--rw=randwrite", f"--bs={size}", "--time_based", "--runtime=900"]))
    with flutter(stage):
        strike(stage, after(30), stage.names("node") + stage.names("monitor"))
    for hog in hogs:
        hog.kill()
    settle(stage)


def flutter_and_blackouts(stage):
    """Every process loses power while members are being dropped and promoted."""
    set_up(stage, nodes=4)
    for _ in range(8):
        with flutter(stage, rest=0.3):
            time.sleep(stage.random.uniform(1, 3))
            black_out(stage, *stage.names())()
            stage.tell_tenants("audit")
    settle(stage)


def flutter_and_amnesia(stage):
    set_up(stage, nodes=4)
    forget_in_turn(stage, rounds=8)


def each_copy_after_flutter(stage):
    """A copy that came back by replay must hold everything: the other two disks are emptied to prove it."""
    set_up(stage, nodes=3)
    for survivor in stage.names("node") * 2:
        with flutter(stage, rest=0.3):
            strike(stage, after(5))
        leave_only(stage, survivor)


def never_one_copy(stage):
    """While two disks of three hang, no write is acknowledged, whoever was lagging as they stopped."""
    set_up(stage, nodes=3)
    for _ in range(20 * bool(stage.fuse)):
        with flutter(stage, rest=0.15):
            time.sleep(stage.random.uniform(0.3, 1))
        hung = stage.random.sample(stage.names("node"), 2)
        for name in hung:
            time.sleep(stage.random.choice([0, 0.003, 0.01, 0.05]))
            stage.disk(name, "stall")
        time.sleep(0.05)
        since = time.monotonic()
        time.sleep(0.6)
        for tenant in stage.tenants[:2]:
            require(tenant.last_acknowledged_was_sent.value < since, f"WRONG ANSWER: one disk took a write of {tenant.name}")
        for name in hung:
            stage.disk(name, "heal")
    settle(stage)


def flutter_and_rot(stage):
    set_up(stage, nodes=4)
    rot_in_turn(stage)


def spoil(path, values):
    """Changes a byte of each of those blocks, wherever it lies on the disk. Returns how many it found."""
    wanted, found = {value[:32] for value in values}, 0
    with open(path, "r+b") as disk:
        for offset in written_blocks(path):
            if (start := os.pread(disk.fileno(), 32, offset)) in wanted:
                found += os.pwrite(disk.fileno(), bytes([start[0] ^ 1]), offset)
    return found


def only_good_copy_lags(stage):
    """Blocks rot on two disks of three. A read must wait for the third, whatever it is doing."""
    set_up(stage, nodes=3)
    for number, keeper in enumerate(stage.names("node")):
        stage.run("volume", "create", f"still-{number}", "--size", 8 * CHUNK)
        link = Nbd(f"{stage.processes['gateway-0']['nbd']}/still-{number}")
        segments = {chunk * CHUNK: stage.random.randbytes(SEGMENT) for chunk in range(8)}
        for offset, data in segments.items():
            link.handle.pwrite(data, offset)
        time.sleep(2)
        stage.tell_tenants("hold")
        settle(stage)
        blocks = {offset + at: data[at:at + BLOCK] for offset, data in segments.items() for at in range(0, SEGMENT, BLOCK)}
        for name in set(stage.names("node")) - {keeper}:
            require(spoil(stage.storage(name), blocks.values()) >= len(blocks), "the blocks were not found")
        stage.tell_tenants("go")
        with flutter(stage, rest=0.15, names=[keeper]):
            for offset, value in blocks.items():
                require(link.handle.pread(BLOCK, offset) == value, f"WRONG ANSWER: still-{number} at {offset}")
                time.sleep(0.005)
        link.close()
        settle(stage)
        stage.run("scrub", "--wait")


PLAYS = [flutter_alone, flutter_and_crashes, flutter_and_one_away, flutter_on_a_bad_network, flutter_at_peak]
PLAYS += [flutter_and_blackouts, flutter_and_amnesia, each_copy_after_flutter, never_one_copy, flutter_and_rot]
PLAYS += [islands, only_good_copy_lags]
