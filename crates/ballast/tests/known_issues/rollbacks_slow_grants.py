"""Each grant costs the leader a volume's snapshots times its ranges of layers, which rollbacks multiply."""

import nbd
from rig import Cluster, timed, verdict

ROUNDS = 1000


def time_to_open(uri):
    def open_and_close():
        client = nbd.NBD()
        client.connect_uri(uri)
        client.shutdown()

    return min(timed(open_and_close) for _ in range(10))


cluster = Cluster("--nodes", 3)
cluster.run("volume", "create", "plain", "branched", "--size", "1M")
for number in range(ROUNDS):
    cluster.run("snapshot", "create", f"branched@{number}")
    cluster.run("snapshot", "rollback", f"branched@{number}", "--yes")
plain, branched = (1000 * time_to_open(cluster.uri(name)) for name in ["plain", "branched"])
verdict(branched > 5 * plain, f"after {ROUNDS} snapshots and rollbacks, opening takes {branched:.1f} ms, against {plain:.1f}")
