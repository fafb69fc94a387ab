#!/usr/bin/python3
"""`node remove` with several nodes fails at the first that it may not take, and does not say that it has removed and
revoked those before it. The control names only the node that is refused."""

from rig import CONTROL, Cluster, verdict

c = Cluster(nodes=5, size="512M")
c.run("node", "drain", "node-3", "--wait")
done = c.attempt("node", "remove", *["node-3"] * (not CONTROL), "node-4")
assert done.returncode, "a node that holds data was removed"
is_gone = "node-3" not in [it["name"] for it in c.status()["nodes"]]
verdict(
    is_gone and "node-3" not in done.stdout + done.stderr,
    f"the command said {done.stderr.strip()!r}, and node-3 {'has been removed' if is_gone else 'is still a member'}",
)
