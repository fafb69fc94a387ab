"""A script's surroundings, its verdict, and its ways to wait and to run programs.

A script exits 1 while its bug is there, 0 if it is not, and 2 if it could not tell.
"""

import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

KIB, MIB, GIB, BLOCK = 1 << 10, 1 << 20, 1 << 30, 4096
CONTROL = "control" in sys.argv[1:]
# How long the scripts in each folder may take, unless they call `allow`.
SECONDS = dict(attach=178, busy=290, daily=230, disks=175, field=230, guards=235, leads=235, mons=220, rescue=170, steps=175)
MOST_SECONDS = 300
sleep, now = time.sleep, time.monotonic


def start_again_in_namespaces():
    paths = {it: os.path.abspath(os.environ[it]) for it in ("BALLAST", "OLD_BALLAST", "KEEP", "REPOSITORY") if it in os.environ}
    paths |= {"PYTHONPATH": str(Path(__file__).resolve().parent.parent), "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    line = f"setpriv --pdeathsig=KILL unshare --net --mount-proc --pid --fork --kill-child timeout -s KILL {MOST_SECONDS}"
    script = [sys.executable, "-B", "-u", "-W", "ignore", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    with tempfile.TemporaryDirectory() as scratch:
        code = subprocess.call(line.split() + script, env={**os.environ, **paths, "RIG_DIR": scratch})
        # `unshare` also exits 1, if it is refused.
        has_begun = os.path.exists(f"{scratch}/begun")
    if code not in (0, 1, 2) or not has_begun:
        print("NO VERDICT: the script ran out of time, or could not make its namespaces")
        sys.exit(2)
    sys.exit(code)


def allow(seconds):
    """Ends the script without a verdict if it takes longer from now."""
    signal.alarm(seconds)


def say(*words):
    print(f"[{now() - BEGAN:6.1f}]", *words, flush=True)


def leave(code, word, seen):
    """Ends the script at once, whatever its other threads are doing."""
    say(word, *str(seen).split())
    if keep := os.environ.get("KEEP"):
        os.makedirs(keep, exist_ok=True)
        for log in [*DIR.glob("*.log"), *DIR.glob("c/logs/*")]:
            shutil.copy(log, keep)
    sys.stderr.flush()
    os._exit(code)


def verdict(is_there, seen):
    leave(*((1, "BUG:") if is_there else (0, "OK:")), seen)


def undecided(why):
    leave(2, "NO VERDICT:", why)


def give_up(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    undecided(f"{kind.__name__}: {error}".splitlines()[0])


class Failed(AssertionError):
    """A program that had to succeed did not."""


def call(*argv, timeout=90, given=""):
    return subprocess.run(list(map(str, argv)), input=given, capture_output=True, text=True, timeout=timeout)


def output_of(*argv, timeout=60):
    done = call(*argv, timeout=timeout)
    if done.returncode:
        raise Failed(f"{argv}: {words_of(done)}")
    return done.stdout


def words_of(done):
    return " ".join((done.stdout + done.stderr).split())


def sh(line, *, check=True):
    """What a line of bash prints. Without `check`, its status and that."""
    done = subprocess.run(["bash", "-o", "pipefail", "-c", line], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert not (check and done.returncode), f"{line}: {done.stdout}"
    return done.stdout.strip() if check else (done.returncode, done.stdout.strip())


def spawn(name, *argv, **more):
    """Starts a program, which writes to NAME.log."""
    log = open(DIR / f"{name}.log", "ab")
    return subprocess.Popen(list(map(str, argv)), **{"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, **more})


def until(test, seconds=30, step=0.05):
    """The first true result of `test`, or its last one when the time is up."""
    end = now() + seconds
    while not (result := test()) and now() < end:
        sleep(step)
    return result


def eventually(test, seconds, step=0.1):
    """The same, but a command that fails or takes too long meanwhile only counts as a false result."""

    def attempt():
        with suppress(Failed, subprocess.TimeoutExpired):
            return test()

    return until(attempt, seconds, step)


def patiently(work, seconds=20):
    """What `work` returns, once it no longer raises."""
    end = now() + seconds
    while True:
        try:
            return work()
        except Exception:
            if now() > end:
                raise
            sleep(0.2)


class Later(threading.Thread):
    """Does `work` meanwhile. `result` is what it has returned or raised."""

    def __init__(self, work):
        super().__init__(daemon=True)
        self.work, self.result = work, None
        self.start()

    def run(self):
        try:
            self.result = self.work()
        except Exception as error:
            self.result = error

    def wait(self, seconds=None):
        self.join(seconds)
        return self.result


def within(seconds, work):
    """What `work` returns or raises, or None if it takes longer."""
    return Later(work).wait(seconds)


if "RIG_DIR" not in os.environ:
    start_again_in_namespaces()
DIR, BEGAN = Path(os.environ["RIG_DIR"]), now()
(DIR / "begun").touch()
sys.excepthook = give_up
BALLAST, OLD_BALLAST = os.environ["BALLAST"], os.environ.get("OLD_BALLAST")
allow(int(os.environ.get("LIMIT", SECONDS.get(Path(sys.argv[0]).parent.name, MOST_SECONDS))))
sh(f"ip link set lo up && mount -t tmpfs -o size=11G,mode=755 rig {DIR} && mount -t tmpfs shm /dev/shm")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
os.chdir(DIR)
