#!/usr/bin/python3
"""k-104. An idle domain is migrated with `--copy-storage-all --migrate-disks-detect-zeroes`, and the hook's witness is killed. If the
migration then hangs, the operator tries to abort it, and destroys the source. It needs libvirt 10.9 or later: see newer.py.

The volume should be unchanged. With `control`, the witness lives.
"""

import os
import signal
from contextlib import suppress
from pathlib import Path

import newer
from rig import CONTROL, Cluster, Later, connect, patiently, say, until, verdict, words_of
from virt import NBD, hypervisors

assert newer.NEWER, "set $NEWER"
DATA = b"written\n" * (2 << 20)


def kill_witness():
    """Every process in this namespace descends from the script."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cmdline").read_bytes().startswith(b"ballast\0vhost\0witness\0"):
                os.kill(int(process.name), signal.SIGKILL)
                return True
    return False


cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "16M")
handle = connect(cluster.uri("vm1"))
handle.pwrite(DATA, 0)
handle.shutdown()
source, target = hypervisors(cluster, 2)
source.boot(NBD)
migration = Later(lambda: source.migrate(target, NBD, options="--copy-storage-all --migrate-disks-detect-zeroes vda"))
assert CONTROL or until(kill_witness, 30, 0.002)
if migration.wait(8) is None:
    say("the migration hangs:", cluster.attachments("vm1"))
    Later(lambda: source.virsh("domjobabort vm1"))
    say("after domjobabort it", "still hangs" if migration.wait(15) is None else "has ended")
source.run("destroy vm1")
say("virsh migrate:", words_of(migration.wait(45)))
target.virsh("destroy vm1")
found = patiently(lambda: connect(cluster.uri("vm1"))).pread(len(DATA), 0)
lost = sum(found[at : at + 4096] != DATA[:4096] for at in range(0, len(DATA), 4096))
verdict(lost > 0, f"{lost} of the volume's 4096 blocks have been lost")
