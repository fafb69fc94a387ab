"""tools4-1: a cluster that was off until its credentials ended cannot be started again, though the operator has the signing key.

The monitors have renewed once, and keep that credential beside their state, as under the package's units.
With `plain` they keep it in the given file. With `control` they have never renewed, and so sign their own again.
"""

import glob
import os
import signal
import sys

from rig import Cluster, until, verdict

cluster = Cluster(1, 1, 3, "--faults")
cluster.run("volume", "create", "vm", "--size", "4M")


def restart():
    for name in cluster.all:
        cluster.stop(name, number=signal.SIGTERM)
    for name in cluster.all:
        if "plain" not in sys.argv:
            os.environ["BALLAST_RENEWED_CREDENTIAL"] = os.path.abspath(f"{name}.renewed.pem")
        cluster.start(name)


restart()
assert until(lambda: cluster.attempt("health").returncode == 0, 60)
if "control" not in sys.argv:
    cluster.run("credential", "renew-daemons")
(library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
os.environ.update(LD_PRELOAD=library, FAKETIME="+1830d", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
restart()
if until(lambda: cluster.attempt("credential", "recover-admin").returncode == 0, 20):
    verdict(False, "the monitors came back, and made an admin's credential")
refusal = cluster.attempt("credential", "recover-admin").stderr
verdict(True, f"five years on, recover-admin says {' '.join(refusal.split())[:170]!r}")
