#!/usr/bin/python3
"""tools5-5. Monitors that a node has shown to be outdated still obey its revocation, and should do so with `--role` too.
With `control` no role is given."""

from rig import CONTROL, Cluster, verdict

c = Cluster(size="512M")
c.save_monitors("old")
c.run("volume", "create", "vm", "--size", "4M")
c.write("vm", 0, b"x" * 4096)
c.terminate(*c.all)
c.put_monitors("old")
c.forget_markers()
c.start(*c.all)
assert c.is_outdated()
done = c.attempt("credential", "revoke", "node-0", *([] if CONTROL else ["--role", "node"]))
verdict(done.returncode, f"the command said {(done.stdout + done.stderr).strip()[:100]!r}")
