# mends24-2: a restore misses a stranded sharer's reboot

**Found by** [an attempt to break](../checks/mends24.md) the fix of [mends23-2](mends23-2-a-restore-hides-an-idle-stranded-sharer.md), under real libvirt. It stalls a guest and loses nothing. It is open, and came with that fix.

**How it shows.** A failed migration left its target running on a shared volume. The monitors were restored from an earlier backup, and the target's host rebooted before its gateway reached them, as it would in a power cut of the site.
The domain's next migration succeeded, but the guest's write waited. `status` said that an instance might still run on the rebooted host, and named the commands that end the wait.

It showed in 2 of 2 runs, and in 1 of 1 in which the monitors had heard of the reboot before the restore. Before the fix the first case passed, in 1 of 1.
Two migrations needed no command if the host rebooted after its gateway had reached the restored monitors, or if `volume forget-guests` came first, in one run each.

**Cause,** by reading. A restore clears each gateway's `machine_boot`, so the first boot that is reported afterwards is not taken for a new one, and nothing ends an instance that `is_recalled`.
The nodes do not hear of an end by a reboot either, since `end_runs_on` does not go through `change_sharers`. So a restore recalls a hold that had ended.

**A fix to try.** Tell the nodes of holds that a reboot ends, and record a hold's boot with it. Nothing has been tried.

Run the script with `during` or `before` to see the wait, and with `after` or `during forget` to see none.

**Test.** `a_stranded_target_whose_host_reboots_during_a_restore_stalls_no_migration` is expected to fail.

**Script.** This shows it on real processes, and is not in CI. It belongs in `leads/`.

```python
import select, signal, socket, struct, sys, shutil
from rig import *
import virt
from virt import NBD, disk, hypervisors, write
daemons = {}
virt.spawn = lambda name, *a, **k: daemons.setdefault(name, spawn(name, *a, **k))
cluster = Cluster(3)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M", "--shared")
here, there, third = hypervisors(cluster, 3)
own = disk(NBD, "vm1")
def proxy(listener):
    near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
    far.connect(f"{there.dir}/libvirt/libvirt-sock")
    with near, far:
        while True:
            sender = select.select([near, far], [], [])[0][0]
            head = sender.recv(16, socket.MSG_WAITALL)
            length, _, _, procedure = struct.unpack(">4I", head)
            message = head + sender.recv(length - 16, socket.MSG_WAITALL)
            if procedure == 306 and sender is far:
                return "cut"
            (far if sender is near else near).sendall(message)
def reboot():
    cluster.stop("gateway-1"); daemons["h1"].kill(); sleep(0.5)
    shutil.rmtree(cluster.all["gateway-1"]["vhost"])
    up()
def up():
    call("mount", "--bind", "/proc/sys/kernel/ostype", "/proc/sys/kernel/random/boot_id").check_returncode()
    cluster.start("gateway-1")
    patiently(lambda: peek(cluster.unix("other", 1)), 60); sleep(2)
    call("umount", "/proc/sys/kernel/random/boot_id").check_returncode()
def restore():
    cluster.restore("earlier").check_returncode()
    cluster.start(*(it for it in cluster.all if it != "gateway-1" or not {"during", "before"} & set(sys.argv)))
    assert until(cluster.is_clean, 60, 0.5)
    [patiently(lambda it=it: peek(cluster.unix("other", it)), 60) for it in (0, 2)]
source = here.boot(own)
source.run(write("source"))
cluster.run("monitor", "backup", "earlier")
listener = socket.create_server(str(DIR / "proxy"), family=socket.AF_UNIX)
cut = Later(lambda: proxy(listener))
direct, there.uri = there.uri, f"qemu+unix:///session?socket={DIR}/proxy"
assert here.migrate(there, own).returncode != 0 and cut.wait(5) == "cut"
there.uri = direct
if "before" in sys.argv: reboot()
if "destroyed" in sys.argv: there.run("destroy vm1"); sleep(1)
restore()
if "before" in sys.argv: up()
if "after" in sys.argv: patiently(lambda: peek(cluster.unix("other", 1)), 60)
if "after" in sys.argv or "during" in sys.argv: reboot()
if "forget" in sys.argv: daemons["h1"].kill(); say(cluster.run("volume", "forget-guests", "vm1"))
assert source.attempt(write("source"), 1) or until(lambda: here.virsh("resume vm1") and source.status(2), 30)
source.link.close()
for n, (a, b) in enumerate([(here, third), (third, here)]):
    done = a.migrate(b, own)
    if done.returncode: verdict(True, f"migration {n} refused {words_of(done)}")
    if not b.console().attempt(write(f"w{n}"), 12): verdict(True, f"migration {n} waits: {cluster.run('status')}")
verdict(peek(cluster.unix("vm1")) != "w1", "two migrations needed no command")
```
