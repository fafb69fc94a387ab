"""An operator's routine work, done under load and at bad moments."""

import contextlib
import re
import signal
import subprocess
import threading
import time
from pathlib import Path

from faults import Operator, after, crash, pause, rage
from stage import copy, require, wait_for

MONITORS = re.compile(r"\[monitors\]\n[^\[]*")


def rolling_restarts(stage):
    """`ok-to-stop` is asked as often as it will say yes, with no wait for repair. No group may stall."""
    stage.up(nodes=9, racks=3)
    stage.admit_usual()
    stopped, approvals, is_over = [], 0, after(30)
    while not is_over():
        names = stage.random.sample([it for it in stage.names("node") if it not in stopped], stage.random.randint(1, 2))
        if stage.attempt("node", "ok-to-stop", *names).returncode == 0:
            stage.kill(*names, how=stage.random.choice([signal.SIGTERM, signal.SIGKILL]))
            stopped, approvals = stopped + names, approvals + 1
            states = lambda status: {it["state"] for it in status["nodes"] if it["name"] in stopped}
            status = wait_for("the verdicts", lambda: (it := stage.ask("status")) and states(it) == {"down"} and it)
            require(not status["groups"]["one_copy"], f"it was not safe to stop {names}: {status['groups']}")
            stage.tell_tenants("audit")
        elif stopped:
            stage.start(stopped.pop(0))
    stage.start(*stopped)
    require(approvals > 3, "it hardly ever said yes")


def migrations(stage):
    """A volume is shared and unshared without a break, while its client moves between gateways in a storm."""
    stage.up()
    stage.admit("migrant", 8, [0, 1], shared=True, roams=True)
    is_over, granted = after(40), []

    def flip():
        while not is_over():
            for order in "unshare", "share":
                granted.append((order, stage.attempt("volume", order, "migrant").returncode))
                time.sleep(0.1)

    thread = threading.Thread(target=flip, daemon=True)
    thread.start()
    rage(stage, is_over)
    thread.join()
    require(granted.count(("unshare", 0)) > 3, "it was hardly ever unshared")


def monitors_replaced(stage):
    """Each monitor is replaced in turn, and another is struck as the newcomer starts."""
    stage.up()
    stage.admit_usual()
    operator = Operator(stage)
    for number, old in enumerate(stage.names("monitor"), 3):
        new, host = f"monitor-{number}", f"127.1.0.{number + 1}"
        stage.kill(old)
        wait_for("a removal", lambda: stage.attempt("monitor", "remove", old).returncode == 0)
        del stage.processes[old]
        bystander = stage.random.choice(stage.names("monitor"))
        stage.run("monitor", "add", new, host, "--state-dir", stage.root)
        config = stage.dir / "monitors" / new / f"{new}.toml"
        config.write_text("".join(it for it in config.open() if not it.startswith("dashboard")))
        stage.processes[new] = {"host": host, "argv": [stage.program, "daemon", "monitor", config]}
        stage.start(new)
        time.sleep(stage.random.uniform(0, 0.2))
        undo = stage.random.choice([crash, pause])(stage, bystander)
        time.sleep(1)
        undo()
        stage.heals()
    stage.kill("node-0")
    stage.tell_tenants("audit")
    operator.finish()
    # Its file names no monitor that is left, so the operator brings that up to date.
    own = Path(stage.processes["node-0"]["argv"][-1])
    own.write_text(MONITORS.sub(MONITORS.search(config.read_text())[0], own.read_text()))
    stage.start("node-0")


@contextlib.contextmanager
def filled(mount):
    with contextlib.suppress(OSError), open(mount / "junk", "wb", buffering=0) as file:
        while file.write(bytes(1 << 20)):
            pass
    yield
    (mount / "junk").unlink()


def move_to_own_file_system(stage, name, size):
    mount, storage = stage.root / f"{name}.home", stage.storage(name)
    mount.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "small", mount], check=True)
    stage.mounts.append(mount)
    stage.kill(name)
    copy(storage, mount / storage.name)
    storage.rename(storage.with_suffix(".moved"))
    storage.symlink_to(mount / storage.name)
    stage.start(name)
    return mount


def full_file_systems(stage):
    """Something else fills the file system under a sparse disk, or under a monitor. A daemon may end for that."""
    stage.up()
    mounts = {name: move_to_own_file_system(stage, name, "400M") for name in ["node-0", *stage.names("monitor")]}
    stage.admit_usual()
    operator = Operator(stage)
    for number, (name, mount) in enumerate(mounts.items()):
        with filled(mount):
            stage.admit(f"fresh-{number}", 32, [0])
            stage.attempt("volume", "create", f"many-{number}", "--size", "1G", "--count", 5000)
            time.sleep(2)
            stage.tell_tenants("audit")
        stage.start(*(it for it in [name] if not stage.is_alive(it)))
        stage.heals()
    operator.finish()


PLAYS = [rolling_restarts, migrations, monitors_replaced, full_file_systems]
