#!/usr/bin/python3
"""guards-5. An admin makes a token. Its certificate is revoked by serial number, and then the admin is revoked by name, which should
end every token.

With `control` it is revoked by name alone.
"""

import json

from deployed import Cluster
from rig import CONTROL, say, until, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
serial = cluster.json("credential", "issue", "admin", "former", "-o", "former.pem")["serial"]
token = json.loads(cluster.as_holder("former.pem", "--json", "token", "gateway").stdout)
if not CONTROL:
    say("by serial number:", cluster.run("credential", "revoke", "--serial", serial))
say("by name:", cluster.run("credential", "revoke", "former"))
joined = cluster.join(token, "gateway-7")
if joined.returncode:
    verdict(False, f"the token admits nobody: {words_of(joined)}")
cluster.start("gateway-7")
verdict(
    True,
    f"the revoked admin's token admits a gateway, which reads {until(lambda: cluster.peek('vm1', 'gateway-7'), 20)!r} from a "
    f"tenant's volume",
)
