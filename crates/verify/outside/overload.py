"""Hosts that are starved of processor time, while tenants take all that the cluster can give.

A host is a rack of nodes, and perhaps a monitor. Overload may cost time, but every
request must be answered rightly while it lasts, and afterwards the cluster must mend unaided.
"""

import contextlib
import os
import re
import signal
import threading
import time

from faults import Operator, after, crash, lose_power
from stage import require, wait_for

PEAK = 10**6


def assemble(stage, hosts, nodes_each):
    """Returns each host's processes. The gateways have hosts of their own."""
    stage.DISK_SIZE = 1 << 30
    stage.up(nodes=hosts * nodes_each, racks=hosts)
    for name in stage.names("node") * bool(stage.fuse):
        stage.disk(name, "volatile on")
    stage.run("config", "set", "rebuild-after", "10s")
    racks = [stage.names("node")[at::hosts] for at in range(hosts)]
    for rack, monitor in zip(racks, stage.names("monitor")):
        rack.append(monitor)
    wait_for("a healthy cluster", stage.is_healthy)
    return racks


@contextlib.contextmanager
def peak_load(stage):
    """Tenants that check every answer, beside fio, which only has to get them all."""
    stage.admit("private", 96, [1, 1], rate=PEAK)
    stage.admit("shared", 48, [0, 1], shared=True, rate=PEAK)
    stage.admit("vhost", 48, [0], vhost=True)
    stage.run("volume", "create", "hog", "--size", "64M", "--count", 4)
    gateway = lambda number: stage.processes[f"gateway-{number % 2}"]["nbd"]
    jobs = [word for it in range(4) for word in (f"--name=hog-{it}", f"--uri={gateway(it)}/hog-{it}")]
    shape = ["--rw=randrw", "--rwmixwrite=70", "--bssplit=4k/90:32k/9:256k/1", "--iodepth=128", "--size=64M"]
    hog = stage.spawn(["fio", "--ioengine=nbd", "--thread", "--time_based", "--runtime=3000", *shape, *jobs])
    operator = Operator(stage)
    time.sleep(3)
    yield
    operator.finish()
    stage.tell_tenants("audit")
    wait_for("clean groups, still at the peak", stage.is_clean, 300)
    require(hog.poll() is None, "fio stopped by itself")
    hog.send_signal(signal.SIGINT)
    wait_for("fio's last answers", lambda: hog.poll() is not None, 60)
    output = (stage.root / "output.log").read_text()
    require(re.findall(r"err= *(\d+)", output) == ["0"] * 4, "fio got an error")
    for name in filter(stage.is_alive, stage.names()):
        kibibytes = int(re.search(r"VmHWM:\s*(\d+)", stage.proc(name, "status").read_text())[1])
        require(kibibytes < 512 << 10, f"{name} grew to {kibibytes >> 10} MiB")


def throttle(stage, host, periods=(0.02, 0.1, 0.3)):
    """As a quota or a crowded hypervisor does: a short turn in each period."""
    period, share = stage.random.choice(periods), stage.random.choice([0.05, 0.15, 0.4])
    stage.note("throttle", host, period, share)
    is_over = threading.Event()

    def stutter():
        while not is_over.is_set():
            for number, part in (signal.SIGSTOP, 1 - share), (signal.SIGCONT, share):
                for name in host:
                    stage.send(name, number, quietly=True)
                time.sleep(period * part)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    return lambda: (is_over.set(), thread.join(), stage.note("unthrottle", host))


def crowd(stage, host):
    """All of the host shares one processor, at low priority, with a program that never sleeps."""
    everywhere = os.sched_getaffinity(0)
    corner = {stage.random.choice(sorted(everywhere))}
    spinner = stage.spawn(["sh", "-c", "while :; do :; done"])
    os.sched_setaffinity(spinner.pid, corner)

    threads = [int(task.name) for name in host for task in stage.proc(name, "task").iterdir()]
    usual = {}

    def confine(processors, niceness):
        for thread in threads:
            with contextlib.suppress(ProcessLookupError):
                usual.setdefault(thread, os.getpriority(os.PRIO_PROCESS, thread))
                os.sched_setaffinity(thread, processors)
                os.setpriority(os.PRIO_PROCESS, thread, niceness or usual[thread])

    niceness = stage.random.choice([10, 15, 19])
    stage.note("crowd", host, niceness)
    confine(corner, niceness)
    return lambda: (spinner.kill(), confine(everywhere, None), stage.note("uncrowd", host))


def choke(stage, host):
    """A starved kernel takes in only so many packets, whatever their size."""
    others = [name for name in stage.names() if name not in host]
    stage.cut(others, host, verdict="limit rate over 1500/second burst 200 packets drop")
    return stage.mend_links


def strike_network(stage, host):
    """The host loses a third of the packets that come to it, or all."""
    others = [name for name in stage.names() if name not in host]
    stage.cut(others, host, verdict=stage.random.choice(["numgen random mod 3 < 1 drop", "drop"]))
    return stage.mend_links


def linger(stage, seconds):
    """The audit reads everything back, so it ends only if every group is serving."""
    time.sleep(seconds)
    stage.note("audit")
    stage.note("longest waits so far, ms:", {name: it["longest ms"] for name, it in stage.tell_tenants("audit").items()})


def starved_hosts(stage):
    """Each host in turn, and some host's network fails meanwhile."""
    hosts = assemble(stage, hosts=6, nodes_each=8)
    with peak_load(stage):
        for host, starve in zip(reversed(hosts), [throttle, crowd] * 3):
            relieve = starve(stage, host)
            linger(stage, 4)
            mend_host = strike_network(stage, stage.random.choice(hosts))
            linger(stage, 2)
            relieve()
            mend_host()


def collapse(stage):
    """One host starves, another loses power, and then every link loses packets."""
    hosts = assemble(stage, hosts=6, nodes_each=16)
    with peak_load(stage):
        relieve, widen = throttle(stage, hosts[3]), choke(stage, hosts[3])
        linger(stage, 8)
        stage.cut_power(*hosts[4])
        linger(stage, 5)
        stage.cut(stage.names(), stage.names(), verdict="numgen random mod 100 < 10 drop")
        linger(stage, 10)
        relieve()
        widen()
        stage.start(*hosts[4])


def starved_blackouts(stage):
    """Every host loses power in the middle of an overload, and one is starved as it comes back."""
    hosts = assemble(stage, hosts=4, nodes_each=3)
    everything = sum(hosts, [])
    with peak_load(stage):
        for starve in throttle, crowd, throttle:
            relieve = starve(stage, stage.random.choice(hosts))
            time.sleep(3)
            mend_host = strike_network(stage, stage.random.choice(hosts))
            time.sleep(stage.random.uniform(0, 2))
            mend_host()
            relieve()
            stage.cut_power(*everything, first=lambda: stage.fuse and lose_power(stage, *stage.names("node")))
            stage.start(*everything)
            relieve = throttle(stage, stage.random.choice(hosts))
            linger(stage, 3)
            relieve()


def starved_in_pairs(stage):
    """Two hosts at once, so that some groups have no quick majority, and at times the monitors."""
    hosts = assemble(stage, hosts=5, nodes_each=4)
    is_over = after(50)
    with peak_load(stage):
        while not is_over():
            reliefs = [stage.random.choice([throttle, crowd])(stage, it) for it in stage.random.sample(hosts, 2)]
            linger(stage, stage.random.uniform(0, 5))
            for relieve in reliefs:
                relieve()
                time.sleep(stage.random.random())


def starved_gateways(stage):
    """A gateway falls behind with its lease, while a client keeps leaving it for the other, and nodes die."""
    assemble(stage, hosts=4, nodes_each=2)
    stage.admit("roaming", 8, [0, 1], roams=True, rate=PEAK)
    stage.admit_usual()
    is_over = after(45)
    while not is_over():
        gateway = stage.random.choice(stage.names("gateway"))
        relieve = throttle(stage, [gateway], periods=[0.1, 1, 3, 6])
        restart = crash(stage, stage.random.choice(stage.names("node")))
        time.sleep(stage.random.uniform(1, 7))
        restart()
        relieve()
        stage.tell_tenants("audit")


PLAYS = [starved_hosts, collapse, starved_blackouts, starved_in_pairs, starved_gateways]
