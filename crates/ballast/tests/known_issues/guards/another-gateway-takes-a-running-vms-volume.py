#!/usr/bin/python3
"""k-17. A domain runs on gateway-0, and nobody migrates it. On gateway-1's machine, which has only that gateway's credential,
`ballast vhost hook` is told that the domain is arriving, and a client writes. The domain should keep its volume.

With `libvirt` the domain is a real guest under libvirt, which needs $REPOSITORY. Otherwise it is the hook's own calls and an NBD client.
With `busy` it writes all the time, and gateway-1's directory has the two notes that say that the guest has arrived.
With `operator` its attachment is an operator's, and with `granted` the volume is granted to gateway-0 alone.
With `release` the hook on gateway-1 releases the domain, and nothing is written. Those three hold.
With `control` the hook is not told of a migration.
"""

import sys
import threading
from contextlib import suppress

import nbd
from rig import BALLAST, CONTROL, DIR, Cluster, block, call, meanwhile, say, verdict, words_of

UUID = "00000000-0000-4000-8000-000000000001"
cluster = Cluster(gateways=2)
cluster.run("volume", "create", "vm1", "--size", "16M")
if "granted" in sys.argv:
    cluster.run("volume", "grant", "vm1", "gateway-0")


def disk(gateway):
    return (
        f"<disk type='network' device='disk'><driver name='qemu' type='raw' error_policy='stop'/><source protocol='nbd' name='vm1'>"
        f"<host transport='unix' socket='{DIR / gateway}/nbd.sock'/></source><target dev='vda' bus='virtio'/></disk>"
    )


def domain(gateway, uuid):
    return f"<domain type='qemu'><name>vm1</name><uuid>{uuid}</uuid><devices>{disk(gateway)}</devices></domain>"


def hook(gateway, operation, xml):
    return call(BALLAST, "vhost", "hook", "--dir", DIR / gateway / "vhost", "--", "vm1", operation, "begin", "-", given=xml)


if "libvirt" in sys.argv:
    from virt import Guest

    guest_writes = Guest("gateway-0", UUID, disk("gateway-0")).write
else:
    export = "vm1"
    if "operator" in sys.argv:
        export = cluster.run("volume", "attach", "vm1", "--holder", UUID)
    else:
        assert (prepared := hook("gateway-0", "prepare", domain("gateway-0", UUID))).returncode == 0, prepared.stderr
    guest = cluster.open(export)

    def guest_writes(word, number):
        with suppress(nbd.Error):
            guest.pwrite(block(word), number * 4096)
            return True


assert guest_writes("the-guests", 0)
is_over = threading.Event()


def keep_writing():
    while "busy" in sys.argv and not is_over.wait(0.005) and guest_writes("more", 1):
        pass


def write_elsewhere():
    try:
        handle = cluster.open("vm1", "gateway-1")
        handle.pwrite(block("another-machines"), 0)
        handle.shutdown()
        say("the write through gateway-1 is confirmed")
    except nbd.Error as error:
        say("the write through gateway-1 fails:", error)


writer = meanwhile(keep_writing)
refusal = words_of(hook("gateway-1", "prepare", domain("gateway-1", "00000000-0000-4000-8000-000000000002")))
say(f"an ordinary start on gateway-1 (its answer {'names' if UUID in refusal else 'hides'} the domain's UUID):", refusal)
xml = domain("gateway-1", UUID)
if not CONTROL:
    xml = hook("gateway-1", "migrate", xml).stdout or xml
say("prepare on gateway-1:", words_of(hook("gateway-1", "prepare", xml)) or "accepted")
if "busy" in sys.argv:
    (DIR / "gateway-1/vhost/vm1.arrival").symlink_to("0.witness")
    (DIR / "gateway-1/vhost/0.witness").symlink_to("arrived")
if "release" in sys.argv:
    say("release on gateway-1:", words_of(hook("gateway-1", "release", xml)) or "accepted")
else:
    meanwhile(write_elsewhere).join(20)
is_over.set(), writer.join(30)
goes_on = guest_writes("later", 2)
places = [it["gateway"] for it in cluster.json("volume", "info", "vm1")["attachments"]]
found = cluster.peek("vm1", "gateway-1") or cluster.peek("vm1")
verdict(
    not goes_on or found == "another-machines",
    f"the running domain {'still writes' if goes_on else 'can no longer write'}, the volume is attached on {places}, and its "
    f"first block holds {found!r}",
)
