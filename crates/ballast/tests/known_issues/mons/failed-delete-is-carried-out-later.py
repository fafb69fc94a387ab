#!/usr/bin/python3
"""A volume's gateway has just gone silent, so `volume delete` waits 5 s for its lease. The leading monitor is restarted
in good order meanwhile, and its successor begins that wait again. The command fails after 7 s with "no quorum", the
volume is still listed, and then it is deleted. The control leaves the restart out."""

import re
import signal
import time

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate, together, wait_for

isolate()
c = Cluster()
assert c.until_all_vote()
c.do("volume", "create", "db", "--size", "4M")
guest = nbd.NBD()
guest.set_export_name("db")
guest.connect_unix(f"{c.dir}/gateway-0.sock")
guest.pwrite(b"a" * 4096, 0)
leader = c.leader()
c.send("gateway-0", signal.SIGSTOP)


def restart():
    time.sleep(4)
    if not IS_CONTROL:
        c.stop(leader)
        c.start(leader)


done, _ = together(lambda: c.run("volume", "delete", "db", "--yes"), restart)
ended, was_listed = time.monotonic(), bool(c.get("volume", "list"))
is_gone = wait_for(lambda: not c.get("volume", "list"), 10)
is_warned = re.search(r"\bmay\b|might|unknown|whether", done.stderr)
print(done.stderr)
finish(
    done.returncode and is_gone and not is_warned,
    f'the command exited {done.returncode} with "{(done.stdout + done.stderr)[:16]}"; the volume was then '
    f"{'listed' if was_listed else 'not listed'}, and {time.monotonic() - ended:.1f} s later it was {'gone' if is_gone else 'there'}",
)
