"""tools3-2: `join --dry-run` says that a disk would join, though the monitors refuse its token.

With `control` the token is not withdrawn. With `taken` it is not either, but a member has the name.
"""

import sys

from rig import Cluster, verdict

cluster = Cluster(1, 1, 3, "--faults")
token = cluster.run("token", "node").split()[0]
if len(sys.argv) == 1:
    cluster.run("credential", "withdraw-tokens")
with open("new.img", "wb") as disk:
    disk.truncate(1 << 30)
name = "node-0" if "taken" in sys.argv else "new"
join = ["join", token, "--disk", "new.img", "--sparse", "--name", name, "--config-dir", "etc"]
dry, real = cluster.attempt(*join, "--dry-run"), cluster.attempt(*join)
verdict(dry.returncode != real.returncode, f"the dry run said {dry.stdout or dry.stderr!r}, and the join {real.stdout or real.stderr!r}")
