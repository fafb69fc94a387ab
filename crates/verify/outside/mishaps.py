"""What a careless operator or a broken machine does to disks, state and ports."""

import os
import signal
import socket
import time

from stage import copy, require, wait_for


def set_up(stage, **counts):
    stage.up(**counts)
    stage.admit_usual()


def written_blocks(path):
    blocks, at = [], 0
    with open(path, "rb") as file:
        try:
            while True:
                start = os.lseek(file.fileno(), at, os.SEEK_DATA)
                at = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                blocks += range(start, at, 4096)
        except OSError:
            return blocks


def overwrite(path, offset, data):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(data)


def start_or_replace(stage, name):
    """A daemon may refuse what it finds, if it says so by ending. Its storage is then emptied."""
    stage.start(name)
    time.sleep(2)
    if not stage.is_alive(name):
        stage.note("REFUSED", name)
        stage.wipe(name)
        stage.start(name)
    stage.heals()


def started_twice(stage):
    """Each process is started again while the first still lives, awake or paused."""
    set_up(stage)
    for name in "node-0", "monitor-0", "gateway-0", "gateway-1":
        for first_signal in signal.SIGCONT, signal.SIGSTOP:
            stage.send(name, first_signal)
            twin = stage.spawn(stage.processes[name]["argv"])
            time.sleep(2)
            twin.kill()
            stage.send(name, signal.SIGCONT)
            stage.heals()


def wrong_disks(stage):
    """A node is given another's disk, and a monitor another's state."""
    set_up(stage)
    for giver, taker in ("node-0", "node-1"), ("monitor-0", "monitor-1"):
        stage.kill(giver, taker)
        copy(stage.storage(giver), stage.storage(taker))
        stage.start(giver)
        start_or_replace(stage, taker)


def partly_zeroed(stage):
    """`dd` was stopped early, or began late."""
    set_up(stage, nodes=4)
    for offset, length in (0, 4096), (0, 1 << 20), (0, 64 << 20), (1 << 20, 63 << 20), (40 << 20, 200 << 20):
        stage.kill("node-0")
        overwrite(stage.storage("node-0"), offset, bytes(length))
        stage.start("node-0")
        stage.heals()
        stage.run("scrub", "--wait")


def torn_copies(stage):
    """A node and a monitor return on copies that were taken while they ran."""
    set_up(stage, nodes=4)
    for name in ["node-0", "monitor-0", "node-1", "monitor-1", "node-2", "monitor-2"]:
        saved = stage.back_up(name)
        time.sleep(1)
        stage.kill(name)
        stage.roll_back(name, saved)
        stage.start(name)
        stage.heals()
        stage.run("scrub", "--wait")


def mixed_ages(stage):
    """Some of a disk's blocks go back in time, and the rest do not."""
    set_up(stage, nodes=3)
    for name, share in zip(stage.names("node") * 2, [0.5, 0.01, 0.1, 0.9, 0.001, 0.3]):
        saved = stage.back_up(name)
        time.sleep(3)
        stage.kill(name)
        with open(saved, "rb") as old, open(stage.storage(name), "r+b") as disk:
            for offset in written_blocks(stage.storage(name)):
                if stage.random.random() < share:
                    os.pwrite(disk.fileno(), os.pread(old.fileno(), 4096, offset), offset)
        saved.unlink()
        stage.start(name)
        stage.heals()
        stage.run("scrub", "--wait")


def rotten_monitors(stage):
    set_up(stage)
    for number, name in enumerate(stage.names("monitor") * 3):
        stage.run("volume", "create", f"kept-{number}", "--size", "1G")
        stage.kill(name)
        for file in stage.storage(name).iterdir():
            used = [at for at, byte in enumerate(file.read_bytes()) if byte not in (0, 255)]
            for offset in stage.random.sample(used, 3 ** (number // 2)):
                overwrite(file, offset, os.urandom(1))
        start_or_replace(stage, name)
        require(len(stage.ask("volume", "list")) == 4 + number, "WRONG ANSWER: a volume is forgotten")


def monitors_go_back(stage, restarted_too):
    """Every monitor is old. Nobody may get a stale answer, and the true state must still work."""
    monitors = stage.names("monitor")
    stage.kill(*monitors)
    old = [stage.back_up(name) for name in monitors]
    stage.start(*monitors)
    stage.heals()
    for name in stage.names("node")[:3]:
        stage.run("node", "drain", name, "--wait")
    stage.admit("late", 16, [0])
    time.sleep(2)
    stage.kill(*monitors)
    true, listings = [stage.back_up(name) for name in monitors], []
    for states in old, true:
        stage.kill(*monitors, *restarted_too)
        for name, state in zip(monitors, states):
            stage.roll_back(name, state)
        stage.start(*monitors, *restarted_too)
        time.sleep(8)
        listings.append(stage.ask("volume", "list"))
    stage.heals()
    require(all(it is None or len(it) == 4 for it in listings), "WRONG ANSWER: a volume is denied")


def all_monitors_old(stage):
    set_up(stage)
    monitors_go_back(stage, [])


def all_monitors_old_cold(stage):
    set_up(stage)
    monitors_go_back(stage, stage.names("node") + stage.names("gateway"))


def only_monitor_old(stage):
    set_up(stage, monitors=1)
    monitors_go_back(stage, stage.names("node")[:2] + stage.names("gateway"))


def monitors_barely_old(stage):
    """All that they forget is one volume, whose number and bytes must not go to the next."""
    set_up(stage)
    monitors = stage.names("monitor")
    old = [stage.back_up(name) for name in monitors]
    late = stage.admit("late", 16, [0])
    time.sleep(1)
    late.order("hold")
    stage.kill(*monitors)
    true = [stage.back_up(name) for name in monitors]
    for states in old, true:
        stage.kill(*monitors)
        for name, state in zip(monitors, states):
            stage.roll_back(name, state)
        stage.start(*monitors)
        listed = stage.ask("volume", "list")
        require(listed is None or len(listed) == 4, "WRONG ANSWER: a volume is denied")


def garbage_at_ports(stage):
    set_up(stage)
    hosts = [(it["host"], port) for it in stage.processes.values() if "nbd" not in it for port in (7400, 7402)]
    idle = []
    for address in (hosts + [("127.0.0.1", 10809), ("127.1.0.1", 7401)]) * 40:
        idle.append(socket.create_connection(address))
        idle[-1].send(os.urandom(stage.random.choice([0, 1, 5, 3000])))
    stage.kill("node-0", "monitor-0")
    stage.start("node-0", "monitor-0")
    wait_for("a healthy cluster among idle connections", stage.is_healthy, 30)


def meddle(stage, name, saved):
    deed = stage.random.choice(["kill", "restart", "restart", "save", "roll back", "roll back", "wipe"])
    stage.kill(name)
    if name in saved and deed == "save":
        saved[name] = stage.back_up(name)
    elif name in saved and deed == "roll back":
        stage.roll_back(name, saved[name])
    elif name in saved and deed == "wipe":
        stage.wipe(name)
    if deed != "kill":
        stage.start(name)


def anything_goes(stage):
    """More is lost than any store could survive. A cluster may stop for good, but never answer wrongly."""
    for _ in range(8):
        set_up(stage, nodes=stage.random.choice([3, 3, 4]))
        saved = {name: stage.back_up(name) for name in stage.names("node") + stage.names("monitor")}
        for _ in range(14):
            meddle(stage, stage.random.choice(stage.names() * 2 + stage.names("node") * 3), saved)
            time.sleep(stage.random.choice([0, 0.03, 0.1, 0.3, 1]))
        stage.kill(*stage.names("gateway"))
        stage.start(*(name for name in stage.names() if not stage.is_alive(name)))
        time.sleep(3)
        for tenant in stage.tenants:
            tenant.hear()
        stage.strike()
        stage.set()
    set_up(stage)


PLAYS = [started_twice, wrong_disks, partly_zeroed, torn_copies, mixed_ages, rotten_monitors]
PLAYS += [all_monitors_old, all_monitors_old_cold, only_monitor_old, monitors_barely_old]
PLAYS += [garbage_at_ports, anything_goes]
