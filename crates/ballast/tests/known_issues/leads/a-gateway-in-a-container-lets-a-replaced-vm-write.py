#!/usr/bin/python3
"""A gateway has a PID namespace of its own, as in a container, and its clients use the Unix socket. It restarts, and a new QEMU
writes the volume of one that it has lost. The old QEMU should then be refused.

With `control`, the gateway shares its clients' PID namespace. Otherwise it has `trust-bare-names`. With `old-kernel` it has not, and is
refused SO_PEERPIDFD. Nothing then tells the two apart, so neither should write.
"""

import signal
import sys
from contextlib import suppress
from pathlib import Path

import nbd
from qemu import Qemu
from rig import BALLAST, CONTROL, DIR, Cluster, call, connect, patiently, peek, sleep, spawn, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "vm1", "--size", "64M")
cluster.stop("gateway-0", number=signal.SIGTERM)
preload = []
if "old-kernel" in sys.argv:
    Path("old.c").write_text("""#include <sys/syscall.h>
#include <unistd.h>
int getsockopt(int fd, int level, int name, void *value, void *len) {
    return syscall(SYS_getsockopt, fd, level, level == 1 && name == 77 ? -1 : name, value, len);
}""")
    call("cc", "-shared", "-fPIC", "-o", "old.so", "old.c")
    preload = ["env", f"LD_PRELOAD={DIR}/old.so"]
elif not CONTROL:
    config = DIR / "c/config/gateway-0.toml"
    config.write_text(f"trust-bare-names = true\n{config.read_text()}")


def start():
    apart = [] if CONTROL else ["--pid", "--mount-proc"]
    gateway = spawn("gateway", "unshare", *apart, "--kill-child", *preload, BALLAST, "daemon", "gateway", DIR / "c/config/gateway-0.toml")
    patiently(lambda: peek(cluster.unix("vm1")))
    return gateway


def write(guest, byte):
    guest.ask("human-monitor-command", command_line=f'qemu-io disk "write -P {byte} 0 4k"')


gateway, drive = start(), ("-drive", f"if=none,id=disk,format=raw,file={cluster.unix('vm1')}")
if preload:
    is_offered = not connect(cluster.unix("vm1")).is_read_only()
    handle = connect(cluster.unix("vm1"))
    handle.set_strict_mode(0)
    with suppress(nbd.Error):
        handle.pwrite(b"1", 0)
    is_named = "trust-bare-names" in (DIR / "gateway.log").read_text() + (DIR / "c/logs/gateway-0.log").read_text()
    found = handle.pread(1, 0)[0]
    verdict(is_offered or found or not is_named, f"writing is offered: {is_offered}; the block holds {found}; the log says why: {is_named}")
old = Qemu("old", *drive)
write(old, 1)
gateway.kill(), sleep(1), start()
write(Qemu("new", *drive), 2)
assert connect(cluster.unix("vm1")).pread(1, 0)[0] == 2
for _ in range(3):
    write(old, 3), sleep(1)
found = connect(cluster.unix("vm1")).pread(1, 0)[0]
verdict(found != 2, f"the block holds the {'new' if found == 2 else 'old'} QEMU's bytes")
