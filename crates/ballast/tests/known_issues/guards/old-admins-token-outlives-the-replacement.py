#!/usr/bin/python3
"""guards-3. At `finish` the operator copies authority.pem over a monitor's, as `ssh HOST 'cat >FILE'` does, so that it is empty for a
moment. In that moment
an admin of the old key asks for a token. It should be refused, or at least admit nobody once the replacement is over.

With `keyless` there is no such moment, but that monitor's configuration names no `authority`. With `control` the token is asked for
just before the copy.
"""

import json
import sys

from deployed import Cluster
from rig import CONTROL, DIR, say, sleep, until, verdict, words_of

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("credential", "issue", "admin", "former", "-o", "former.pem")
cluster.replace("begin")
cluster.run("credential", "renew", "former.pem")
cluster.replace("switch")
# A token has `join` trust only the first authority in its maker's file. Since `begin`, that file lists the new one too.
own, old, new, _ = (DIR / "former.pem").read_text().split(END := "-----END CERTIFICATE-----\n")
(DIR / "former.pem").write_text(END.join([own, new, old, ""]))


def ask():
    return cluster.as_holder("former.pem", "--json", "token", "gateway")


is_keyless = "keyless" in sys.argv and not CONTROL
if is_keyless:
    cluster.terminate("monitor-0"), cluster.edit("monitor-0", "^authority", "#authority")
    cluster.start("monitor-0"), sleep(1), cluster.settle()
cluster.run("credential", "replace-authority", "finish")
if CONTROL or is_keyless:
    asked = ask()
else:
    with open(DIR / "monitor-0/authority.pem", "w") as copy:
        asked = ask()
        copy.write(cluster.key.read_text())
say("the old admin's `token gateway`:", words_of(asked) if asked.returncode else "accepted")
if is_keyless:
    cluster.terminate("monitor-0"), cluster.edit("monitor-0", "^#authority", "authority")
    cluster.start("monitor-0"), sleep(1), cluster.settle()
cluster.hand_out("finish")
assert (renewed := cluster.renew_all()).returncode == 0, renewed.stderr
cluster.restart_each()
if asked.returncode:
    verdict(False, "the old admin got no token")
joined = cluster.join(json.loads(asked.stdout), "gateway-7")
if joined.returncode:
    verdict(False, f"the token admits nobody: {words_of(joined)}")
cluster.start("gateway-7")
verdict(
    True,
    f"after the whole replacement the old admin's token admits a gateway, which reads "
    f"{until(lambda: cluster.peek('vm1', 'gateway-7'), 20)!r} from a tenant's volume",
)
