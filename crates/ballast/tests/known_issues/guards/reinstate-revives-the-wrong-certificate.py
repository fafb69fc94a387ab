#!/usr/bin/python3
"""guards-6. A new credential for a gateway goes astray before it is installed, and is revoked by serial number. Later the gateway is
fenced with `credential revoke NAME`
and taken back with `credential reinstate NAME`. The gateway should serve again, and the stray credential should stay revoked.

With `control` no second credential is issued.
"""

import shutil

from deployed import Cluster
from rig import CONTROL, DIR, say, sleep, until, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
stray = None
if not CONTROL:
    stray = cluster.json("credential", "issue", "gateway", "gateway-0", "-o", "stray.pem")["serial"]
    cluster.run("credential", "revoke", "--serial", stray)
assert cluster.peek("vm1") == "tenant"
cluster.run("credential", "revoke", "gateway-0")
sleep(3)
reinstated = cluster.attempt("credential", "reinstate", "gateway-0")
say("reinstate:", words_of(reinstated))
if reinstated.returncode:
    verdict(False, "the order is refused")
is_back = until(lambda: cluster.peek("vm1"), 25, 0.5)
read = None
if any(it["serial"] == stray and not it["revoked"] for it in cluster.json("credential", "list")):
    (DIR / "gateway-7").mkdir()
    shutil.copy("stray.pem", "gateway-7/gateway-0.pem")
    cluster.config("gateway-7").write_text(cluster.config("gateway-0").read_text().replace("127.3.0.1", "127.3.0.8"))
    cluster.start("gateway-7")
    read = until(lambda: cluster.peek("vm1", "gateway-7"), 25, 0.5) or "nothing"
verdict(
    read or not is_back,
    f"the real gateway {'serves again' if is_back else 'is still shut out'}, and "
    + (f"the stray credential is good again, and reads {read!r} from a volume" if read else "no other credential is revived"),
)
