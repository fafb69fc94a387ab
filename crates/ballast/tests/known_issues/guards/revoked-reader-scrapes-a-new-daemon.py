#!/usr/bin/python3
"""k-71. A gateway starts while the monitors are down. It should not serve its metrics to a credential that was revoked before.

With `control` the monitors are up.
"""

import http.client
import ssl
from contextlib import suppress

from deployed import Cluster
from rig import CONTROL, until, verdict

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.run("credential", "issue", "read-only", "former", "-o", "former.pem")
cluster.run("credential", "revoke", "former")
cluster.terminate("gateway-0"), cluster.terminate(*[] if CONTROL else cluster.monitors)
cluster.edit("gateway-0", "^metrics = .*", 'metrics = "0.0.0.0:9999"'), cluster.start("gateway-0")
assert not CONTROL or until(lambda: cluster.peek("vm1"), 60)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
tls.load_cert_chain("former.pem")


def scrape():
    with suppress(OSError):
        (link := http.client.HTTPSConnection("127.0.0.1", 9999, context=tls, timeout=20)).request("GET", "/metrics")
        return link.getresponse().status


assert (status := until(scrape, 60))
verdict(status == 200, f"the revoked credential's scrape is answered with {status}")
