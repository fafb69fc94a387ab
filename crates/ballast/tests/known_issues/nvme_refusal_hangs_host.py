"""An NVMe host with a secret reconnects while the monitors have no quorum. That one refusal stops it for two minutes."""

import subprocess
from pathlib import Path

from guest import HOST, Guest
from rig import Cluster, until, verdict

# It should try again each second.
PATIENCE = 20

cluster = Cluster("--nodes", 3)
secret = subprocess.check_output(["nvme", "gen-dhchap-key", "--hmac", "1", "--nqn", HOST], text=True).strip()
secrets, config = Path("secrets").resolve(), Path(cluster.processes["gateway-0"]["argv"][-1])
secrets.touch(0o600)
secrets.write_text(f"{HOST} {secret}\n")
config.write_text(f'nvme-secrets = "{secrets}"\n{config.read_text()}')
cluster.stop("gateway-0")
cluster.start("gateway-0")
guest = Guest("kernel-6.12")
guest.connect(cluster, "disk", f"--dhchap-secret {secret}")

for name in ["monitor-0", "monitor-1", "gateway-0"]:
    cluster.stop(name)
cluster.start("gateway-0")
guest.begin_write()
assert until(lambda: "cannot be opened just now" in cluster.log("gateway-0"), 120), "the host was not refused"
for name in ["monitor-0", "monitor-1"]:
    cluster.start(name)
assert until(lambda: cluster.attempt("volume", "list").returncode == 0, 60), "the quorum did not return"
is_hung = not until(guest.has_written, PATIENCE)
assert not guest.has_failed()
verdict(is_hung, f"the host {'was still hung' if is_hung else 'had gone on'} {PATIENCE} s after the quorum returned")
