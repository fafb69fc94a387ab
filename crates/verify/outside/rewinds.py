"""Disks that go back by a moment, in each way that a host can stop. No acknowledged write may be lost."""

import itertools
import signal
import time

from stage import wait_for


def snapshot(stage, names, how):
    """With `SIGTERM` the copies are of sealed disks."""
    stage.tell_tenants("hold")
    everyone = stage.names()
    if how == signal.SIGSTOP:
        for name in everyone:
            stage.send(name, how)
        time.sleep(0.05)
    else:
        stage.kill(*stage.names("monitor"))
        stage.kill(*everyone, how=how)
    saved = {name: stage.back_up(name) for name in names}
    for name in everyone:
        stage.send(name, signal.SIGCONT) if stage.is_alive(name) else stage.start(name)
    return saved


def writes_reach_all_three(stage):
    """Lets tenants write for a moment. A write that only two disks took would be lost rightly."""
    epoch = wait_for("a healthy cluster", stage.is_healthy)["epoch"]
    stage.tell_tenants("go")
    time.sleep(stage.random.choice([0.02, 0.1, 0.3]))
    stage.tell_tenants("hold")
    return (stage.ask("status") or {}).get("epoch") == epoch


def copy_before_writes(stage, names, how):
    """Copies of their disks, which lack only writes that reached all three. None if a node lagged meanwhile."""
    saved = snapshot(stage, names, how)
    if writes_reach_all_three(stage):
        return saved
    for path in saved.values():
        path.unlink()
    return None


def go_on_from(stage, *current):
    """Does what `status` advises, naming only disks that are known to be current."""

    def is_serving():
        status = stage.ask("status")
        for name in [it for it in current if status and it in status["salvageable"]][:1]:
            done = stage.attempt("node", "salvage", name, "--yes")
            stage.note("salvage", name, done.stdout, done.stderr)
        return status and not status["groups"]["stalled"] and not status["groups"]["one_copy"]

    wait_for("groups that serve", is_serving)
    for name in current:
        stage.attempt("node", "readmit", name)
    stage.heals()


def set_up(stage):
    stage.DISK_SIZE = 1 << 30
    stage.up(nodes=3)
    stage.admit_usual(chunks=12)


def two_rewound(stage):
    """Two hosts lose power and return on old disks, as the third is sidelined, killed, or shut down."""
    set_up(stage)
    fates = [None, signal.SIGKILL, signal.SIGTERM, None]
    for how, fate in itertools.product([signal.SIGSTOP, signal.SIGTERM], fates):
        *two, third = stage.random.sample(stage.names("node"), 3)
        saved = wait_for("a moment without a lag", lambda: copy_before_writes(stage, two, how), 300)
        for name in two:
            stage.send(name, signal.SIGSTOP)
        stage.spawn([stage.program, "--cluster", stage.dir, "node", "sideline", third])
        stage.tell_tenants("go")
        time.sleep(stage.random.choice([0.03, 0.1, 0.5]))
        forgetful = stage.names("gateway") * stage.random.randrange(2)
        stage.cut_power(*two, *forgetful)
        stage.kill(*[third] * bool(fate), how=fate)
        for name in two:
            stage.roll_back(name, saved[name])
        stage.start(*two, *forgetful)
        time.sleep(3)
        stage.start(*[third] * bool(fate))
        time.sleep(1)
        go_on_from(stage, third)


def all_rewound(stage):
    """Every copy goes back, and only the markers know. Later the true disks are found."""
    set_up(stage)
    nodes = stage.names("node")
    for _ in range(3):
        saved = snapshot(stage, nodes, signal.SIGSTOP)
        stage.tell_tenants("go")
        time.sleep(stage.random.choice([0.02, 0.1, 0.3]))
        stage.kill(*stage.names())
        true = {name: stage.back_up(name) for name in nodes}
        for disks in saved, true:
            stage.kill(*nodes)
            for name in nodes:
                stage.roll_back(name, disks[name])
            stage.start(*(name for name in stage.names() if not stage.is_alive(name)))
            time.sleep(3)
        go_on_from(stage, *nodes)


def cluster_rewound(stage):
    """A copy of the whole stopped cluster is put back. It must serve what it held, with no command."""
    set_up(stage)
    for number, how in enumerate([signal.SIGKILL, signal.SIGTERM]):
        saved = snapshot(stage, stage.names("node") + stage.names("monitor"), how)
        wait_for("a healthy cluster", stage.is_healthy)
        stage.admit(f"forgotten-{number}", 12, [0])
        time.sleep(2)
        stage.tenants.pop().kill()
        stage.kill(*stage.names(), how=how)
        for name, storage in saved.items():
            stage.roll_back(name, storage)
        stage.start(*stage.names())
        stage.tell_tenants("go")
        stage.heals()


PLAYS = [two_rewound, all_rewound, cluster_rewound]
