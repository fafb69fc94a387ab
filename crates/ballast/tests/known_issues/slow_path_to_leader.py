"""Two nodes are sidelined because their links to the monitors, which carry no data, turn 2 ms slower each way."""

import signal
import socket
import threading
import time
from contextlib import suppress

from rig import Cluster, firewall, until, verdict

MONITOR_PORT, RELAY_PORT = 7400, 7499
is_slow = threading.Event()


def relay(source, sink):
    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError), source, sink:
        while data := source.recv(1 << 20):
            if is_slow.is_set():
                time.sleep(0.002)
            sink.sendall(data)


def serve(listener, monitor):
    while True:
        near = listener.accept()[0]
        far = socket.create_connection((monitor, MONITOR_PORT), source_address=("127.9.0.1", 0))
        for ends in [(near, far), (far, near)]:
            threading.Thread(target=relay, args=ends, daemon=True).start()


cluster = Cluster("--nodes", 6)
victims, rules = cluster.nodes[:2], ""
for monitor in map(cluster.host, cluster.monitors):
    threading.Thread(target=serve, args=[socket.create_server((monitor, RELAY_PORT)), monitor], daemon=True).start()
    for victim in map(cluster.host, victims):
        rules += f"ip saddr {victim} ip daddr {monitor} tcp dport {MONITOR_PORT} dnat to {monitor}:{RELAY_PORT}; "
firewall(f"type nat hook output priority -100; {rules}")
# Their links are made again, through the relay.
for victim in victims:
    cluster.stop(victim, signal.SIGTERM)
    cluster.start(victim)
cluster.volumes("disk", 1, "64M")
time.sleep(15)
is_slow.set()
blamed = until(lambda: [it for it in victims if it in cluster.sidelinings()], 45, step=1)
verdict(blamed, f"of the nodes behind slow links, these were sidelined: {blamed}")
