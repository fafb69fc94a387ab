#!/usr/bin/python3
"""guards-10. In a folder that all may write, as /var/tmp is, another user has left an empty file under the name that root's `monitor
backup` uses.
The backup holds the cluster's secret, so that user should not be able to read it.

With `control` there is no such file.
"""

from deployed import Cluster
from rig import CONTROL, DIR, call, say, verdict, words_of

cluster = Cluster(nodes=0, gateways=0)
(DIR / "tmp").mkdir()
(DIR / "tmp").chmod(0o1777)
file = DIR / "tmp/monitors.backup"


def as_nobody(*argv):
    return call("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", *argv)


if not CONTROL:
    assert as_nobody("touch", file).returncode == 0
saved = cluster.attempt("monitor", "backup", file)
say("backup:", words_of(saved).replace(str(DIR), "."))
read = int(as_nobody("sh", "-c", 'cat "$0" | wc -c', file).stdout)
verdict(read > 0, f"the file belongs to user {file.stat().st_uid}, and user 65534 reads {read} of its {file.stat().st_size} bytes")
