#!/usr/bin/python3
"""guards-13. The admin credential is lost, and the clock of the operator's machine is 90 s behind the monitors'. `credential
recover-admin` should work, or blame the clock.

It needs faketime. With `control` the clock is 20 s behind.
"""

from deployed import Cluster
from rig import BALLAST, CONTROL, DIR, call, verdict, words_of

cluster = Cluster(nodes=0, gateways=0)


def slowly(*words):
    return call(
        "env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "-20" if CONTROL else "-90", BALLAST, "--cluster", cluster.dir, *words
    )


assert (other := slowly("credential", "issue", "read-only", "watcher", "-o", "watcher.pem")).returncode == 0, other.stderr
cluster.admin.unlink()
recovered = slowly("credential", "recover-admin")
verdict(recovered.returncode and "clock" not in recovered.stderr, "recover-admin says: " + words_of(recovered).replace(str(DIR), ".")[:400])
