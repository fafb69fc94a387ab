#!/usr/bin/python3
"""A hypervisor reboots after a backup of the monitors, and then starts a domain. After a restore the monitors take that old reboot for a
new one, and end the running domain's attachment. Another client can then write its volume. The control has no reboot.

The earlier boot is played as in the project's own tests, by covering the gateway's boot id."""

import signal

from rig import BALLAST, CONTROL, Cluster, call, peek, say, sleep, until, verdict, words_of
from virt import VHOST, disk, hypervisors, write

COVER = "unshare", "--mount", "sh", "-ec", 'mount --bind /proc/sys/kernel/random/uuid /proc/sys/kernel/random/boot_id; exec "$@"', "sh"
RESTORE = """rm -r c/monitor-?
for it in c/config/node-*.toml; do "$0" node inventory $it >$(basename $it).json; done
"$0" monitor restore c/config/monitor-0.toml backup node-*.json"""


def is_served():
    return call("nbdinfo", cluster.uri("other")).returncode == 0


def restart_gateway(*argv):
    cluster.all["gateway-0"]["argv"] = argv
    cluster.stop("gateway-0", number=signal.SIGTERM), cluster.start("gateway-0")
    assert until(is_served, 30)


cluster = Cluster(1)
plain = cluster.all["gateway-0"]["argv"]
for name in "vm1", "other":
    cluster.run("volume", "create", name, "--size", "64M")
restart_gateway(*(() if CONTROL else COVER), *plain)
cluster.run("monitor", "backup", "backup")
restart_gateway(*plain)
(host,) = hypervisors(cluster, 1)
guest = host.boot(disk(VHOST, "vm1"))
guest.run(write("before"))
say("before the restore:", cluster.attachments("vm1"))

for name in reversed(cluster.all):
    cluster.stop(name, number=signal.SIGTERM)
assert call("sh", "-ec", RESTORE, BALLAST).returncode == 0
for name in cluster.all:
    cluster.start(name)
assert until(is_served, 30)
guest.run(write("guest"))
sleep(1)
say("after the restore:", attachments := cluster.attachments("vm1"))
say("qemu-io says:", words_of(call("qemu-io", "-f", "raw", "-c", "write -P 88 0 4k", cluster.unix("vm1"))))
found = peek(cluster.uri("vm1"))[:8]
verdict(found != "guest", f"the running domain has {len(attachments)} attachments, and its block holds {found!r}")
