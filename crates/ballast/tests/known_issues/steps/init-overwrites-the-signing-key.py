#!/usr/bin/python3 -B
"""k-49: `init` replaces the last copy of a signing key in its directory, and two at once both succeed.

With `control`, the directory is left whole, and the two commands take turns."""

import os
import shutil
import subprocess

from rig import CONTROL, NEW, isolate, until, verdict

scratch = isolate()


def init(folder):
    return subprocess.Popen(
        [NEW, "init", "--dir", folder, *(f"--monitor=127.0.0.{n}:7{n}00" for n in (1, 2, 3)), "--state-dir", folder + "-state"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def read(path):
    return open(path).read()


# The administrator's own files have gone, and the monitors' folders are all that is left of the key.
folder = f"{scratch}/one"
assert init(folder).wait() == 0
key = read(path := f"{folder}/monitors/monitor-0/authority.pem")
if not CONTROL:
    shutil.rmtree(f"{folder}/credentials"), os.unlink(f"{folder}/client.toml")
status = init(folder).wait()
is_lost = not any(read(f"{top}/{it}") == key for top, _, names in os.walk(folder) for it in names)
print(f"a second init exited with {status}, and the first key is {'gone' if is_lost else 'still there'}")


def works(folder):
    monitors = [
        subprocess.Popen([NEW, "daemon", "monitor", f"{folder}/monitors/monitor-{it}/monitor-{it}.toml"], stderr=subprocess.DEVNULL)
        for it in range(3)
    ]
    answers = until(lambda: subprocess.run([NEW, "--cluster", folder, "token", "node"], capture_output=True).returncode == 0, 8, 0.5)
    [(it.kill(), it.wait()) for it in monitors]
    return answers


# Two at once. If both say that they have made a cluster, the directory should at least work.
assert init(f"{scratch}/sound").wait() == 0 and works(f"{scratch}/sound"), "an ordinary cluster does not answer"
both, broken = 0, 0
for n in range(200):
    folder = f"{scratch}/race-{n}"
    first = init(folder)
    if CONTROL:
        first.wait()
    second = init(folder)
    if [first.wait(), second.wait()] == [0, 0]:
        both += 1
        broken += both <= 8 and not works(folder)
verdict(
    is_lost or broken,
    f"init {'replaced' if is_lost else 'kept'} the monitors' signing key; of 200 pairs, both succeeded in {both}, "
    f"and {broken} of the first {min(both, 8)} such directories gave a cluster that never answered",
)
