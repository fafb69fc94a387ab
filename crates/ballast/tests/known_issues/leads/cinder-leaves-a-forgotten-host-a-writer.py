#!/usr/bin/python3
"""Cinder forgets a host of a multiattach volume with no word to the driver, as when the volume's state is reset. The instance is then
attached on another host, and writes.
NBD clients of the two exports play the hosts. It needs scripts/install-test-tools to have been run in $REPOSITORY.

The forgotten host should be cut off. With `control`, the volume's type has no multiattach.
"""

import os
from pathlib import Path

from rig import BALLAST, CONTROL, DIR, Cluster, call, verdict

repository = os.environ["REPOSITORY"]
cluster = Cluster(2)
os.environ.update(PYTHONPATH=f"{repository}/packaging/cinder:{repository}/packaging/cinder/tests", MULTIATTACH="no" if CONTROL else "yes")
done = call(
    f"{repository}/target/cinder/venv/bin/python",
    "-B",
    "-W",
    "ignore",
    Path(__file__).with_name("cinder_steps.py"),
    DIR / "c",
    BALLAST,
    "nqn.2027-01.test:successor",
    timeout=200,
)
assert "result" in done.stdout, done.stderr[-1500:]
late, found, hosts = done.stdout.split()[-3:]
verdict(
    found != "new",
    f"the forgotten host's write was {'refused' if late == 'refused' else 'taken'}, its successor reads {found!r}, and Ballast "
    f"has {hosts} attached where Cinder has 1",
)
