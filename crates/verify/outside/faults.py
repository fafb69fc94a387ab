"""Storms: faults drawn at random, while tenants and an operator check every answer."""

import errno
import itertools
import signal
import threading
import time

from stage import require, wait_for


def crash(stage, name):
    stage.kill(name, how=stage.random.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
    return lambda: stage.start(name)


def crash_in_start(stage, name):
    for _ in range(4):
        stage.kill(name)
        stage.start(name)
        time.sleep(stage.random.uniform(0, 0.3))
    return lambda: None


def pause(stage, name):
    stage.send(name, signal.SIGSTOP)
    return lambda: stage.send(name, signal.SIGCONT)


def cut(stage, name):
    others = [other for other in stage.names() if other != name]
    others = stage.random.sample(others, stage.random.choice([1, 3, len(others)]))
    hook = stage.random.choice(["input", "output"])
    # A refusal by ICMP does not end a TCP connection, and a reset means nothing to UDP.
    refusal = ["meta l4proto tcp reject with tcp reset", "reject"]
    verdicts = stage.random.choice([["drop"], ["drop"], refusal, ["numgen random mod 5 0 drop"]])
    for sides in stage.random.sample([([name], others), (others, [name])], stage.random.randint(1, 2)):
        for verdict in verdicts:
            stage.cut(*sides, hook, verdict)
    return stage.mend_links


def isolate(stage, name):
    stage.cut([name], stage.names())
    stage.cut(stage.names(), [name])
    return stage.mend_links


def sicken(stage, name):
    stage.disk(name, stage.random.choice(["slow 50 50 1", "slow 300 300 0.05", "stall", "eio 0.1", "eio 1"]))
    return lambda: stage.disk(name, "heal")


def lose_power(stage, *names):
    for name in names:
        stage.disk(name, "stall")
    for name in names:
        stage.send(name, signal.SIGKILL)
    for name in names:
        stage.disk(name, f"powerloss {stage.random.randrange(1000)}")
        stage.disk(name, "heal")
    stage.kill(*names)
    return lambda: stage.start(*names)


def strike_one(stage, spared=()):
    """Returns the victim, and what undoes the fault."""
    name = stage.random.choice([it for it in stage.names() + stage.names("node") if it not in spared])
    has_injector = name.startswith("node") and stage.fuse
    menu = [crash, crash_in_start, pause, cut] + [sicken, sicken, lose_power] * bool(has_injector)
    return name, stage.random.choice(menu)(stage, name)


def rage(stage, is_over, at_once=2, meanwhile=lambda victims: None):
    in_force = {}
    while not is_over():
        name, in_force[name] = strike_one(stage, in_force)
        time.sleep(stage.random.choice([0.05, 0.3, 1, 2, 4]) * stage.random.random())
        meanwhile(in_force)
        while len(in_force) >= at_once or in_force and stage.random.random() < 0.5:
            in_force.pop(stage.random.choice(list(in_force)))()
    for undo in in_force.values():
        undo()


def after(seconds):
    deadline = time.monotonic() + seconds
    return lambda: time.monotonic() > deadline


class Operator(threading.Thread):
    """Makes and deletes volumes. A listing must show each order that was confirmed before it."""

    def __init__(self, stage):
        super().__init__(daemon=True)
        self.stage, self.is_over, self.complaints = stage, False, []
        self.start()

    def timed(self, *words):
        began = time.monotonic()
        answer = self.stage.ask(*words)
        if time.monotonic() - began > 10:
            self.complaints.append(f"{words} took {time.monotonic() - began:.1f} s")
        return answer

    def run(self):
        present, absent = set(), set()
        for number in itertools.takewhile(lambda _: not self.is_over, itertools.count()):
            if self.timed("volume", "create", f"v{number}", "--size", "1G") is not None:
                present.add(f"v{number}")
            if len(present) > 5:
                doomed = present.pop()
                if self.timed("volume", "delete", doomed, "--yes") is not None:
                    absent.add(doomed)
            if (volumes := self.timed("volume", "list")) is not None:
                listed = {volume["name"] for volume in volumes}
                if wrong := (present - listed) | (absent & listed):
                    self.complaints.append(f"WRONG ANSWER: the list is wrong about {wrong}")
            time.sleep(0.1)

    def finish(self):
        self.is_over = True
        self.join()
        require(not self.complaints, "; ".join(self.complaints[:3]))


def set_up(stage, **counts):
    stage.up(**counts)
    for name in stage.names("node") * bool(stage.fuse):
        stage.disk(name, "volatile on")
    stage.run("config", "set", "rebuild-after", "3s")
    stage.admit("roaming", 8, [0, 1], roams=True)
    stage.admit_usual()
    return Operator(stage)


def storm(stage):
    operator = set_up(stage)
    rage(stage, after(60))
    operator.finish()


def storm_of_three(stage):
    operator = set_up(stage, nodes=9, monitors=5)
    rage(stage, after(60), at_once=3)
    operator.finish()


def amnesia(stage):
    """One node and one monitor keep coming back old or empty."""
    saved = {"node-0": [], "monitor-0": []}

    def forget(victims):
        name = stage.random.choice(list(saved))
        if name in victims or stage.random.random() < 0.5:
            return
        stage.kill(name)
        saved[name] = saved[name][:1] + saved[name][1:][-1:] + [stage.back_up(name)]
        if stage.random.random() < 0.7:
            stage.roll_back(name, stage.random.choice(saved[name]))
        else:
            stage.wipe(name)
        stage.start(name)

    return forget


def storm_with_amnesia(stage):
    operator = set_up(stage, nodes=5)
    rage(stage, after(60), meanwhile=amnesia(stage))
    operator.finish()


def storm_when_full(stage):
    """The tenants want half as much again as there is."""
    stage.DISK_SIZE = 256 << 20
    stage.up()
    stage.run("config", "set", "rebuild-after", "3s")
    # Each takes a segment of 256 KiB in each chunk.
    tenants = [stage.admit(f"greedy-{number}", 800, [number % 2], tolerated=[errno.ENOSPC]) for number in range(3)]
    rage(stage, after(60), meanwhile=amnesia(stage))
    require(any(tenant.order("audit")["refused"] for tenant in tenants), "the cluster never filled")


def gateways_cut_off(stage):
    """Gateways that hear no monitor follow one failover after another."""
    stage.up()
    stage.admit_usual()
    stage.cut(stage.names("monitor"), stage.names("gateway"))
    stage.cut(stage.names("gateway"), stage.names("monitor"))
    for name in stage.names("node") * 2:
        stage.kill(name)
        stage.tell_tenants("audit")
        stage.start(name)
        stage.heals()
    stage.mend_links()


def no_verdicts(stage):
    """Crashes, pauses and cuts are not held against a node's disk."""
    operator = set_up(stage)
    for fault, name in zip([crash, pause, isolate] * 6, itertools.cycle(stage.names("node")[:5])):
        undo = fault(stage, name)
        time.sleep(stage.random.choice([0.1, 0.3, 1, 3]))
        undo()
        counts = {node["name"]: node["times_sidelined"] for node in stage.heals()["nodes"]}
        require(not any(counts.values()), f"after a {fault.__name__} of {name}, sidelined: {counts}")
    operator.finish()


def sick_at_start(stage):
    """A disk that fails or hangs just as its node starts, and then recovers, needs no operator."""
    stage.up()
    stage.admit_usual()
    for name, order in zip(stage.names("node") * bool(stage.fuse), ["eio 1", "eio 0.1", "eio 0.01", "stall"]):
        stage.kill(name)
        stage.disk(name, order)
        stage.start(name)
        time.sleep(1)
        stage.disk(name, "heal")
        require(stage.is_alive(name), f"{name} ended, for a passing `{order}`")


def repair_at_peak(stage):
    """Repair ends while tenants take all that slow disks can give."""
    stage.up()
    stage.run("config", "set", "rebuild-after", "1s")
    stage.admit("witness", 16, [1], rate=100)
    stage.run("volume", "create", "hog", "--size", "256M")
    uri = stage.processes["gateway-0"]["nbd"] + "/hog"
    fio = ["fio", "--name=hog", "--ioengine=nbd", f"--uri={uri}", "--size=256M", "--iodepth=64"]
    stage.spawn([*fio, "--rw=write", "--bs=1M"]).wait()
    for name in stage.names("node") * bool(stage.fuse):
        stage.disk(name, "limit 30 2000")
    for name, (kind, size) in zip(stage.names("node"), [("randwrite", "4k"), ("randrw", "96k"), ("write", "1M")]):
        hog = stage.spawn([*fio, f"--rw={kind}", f"--bs={size}", "--time_based", "--runtime=900", "--thread"])
        time.sleep(2)
        stage.kill(name)
        time.sleep(2)
        wait_for(f"a rebuild beside {size} {kind}", stage.is_clean)
        stage.wipe(name)
        stage.start(name)
        wait_for(f"a refill beside {size} {kind}", stage.is_healthy)
        hog.kill()


def blackouts(stage):
    """Everything dies at once, again and again, and each time one node stays away."""
    operator = set_up(stage)
    for absent in stage.names("node")[:4]:
        stage.kill(*stage.names("monitor"), *stage.names("gateway")[1:])
        if stage.fuse:
            lose_power(stage, *stage.names("node"))
        stage.kill(*stage.names())
        stage.start(*(name for name in stage.names() if name != absent))
        stage.tell_tenants("audit")
        time.sleep(1)
        stage.start(absent)
        stage.heals()
    operator.finish()


PLAYS = [storm, storm_of_three, storm_with_amnesia, storm_when_full]
PLAYS += [gateways_cut_off, no_verdicts, sick_at_start, repair_at_peak, blackouts]
