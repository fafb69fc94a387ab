"""The claims of docs/operating/security.md, tried under load and across failures."""

import signal
import time

import nbd

from stage import require, wait_for
from tenant import CHUNK


def opened(stage, gateway, volume):
    handle = nbd.NBD()
    try:
        handle.connect_uri(f"{stage.processes[gateway]['nbd']}/{volume}")
    except nbd.Error:
        return None
    return handle


def credential(stage, name):
    return stage.dir / "credentials" / f"{name}.pem"


def restart_monitors(stage):
    stage.kill(*stage.names("monitor"))
    stage.wipe("monitor-0")
    stage.start(*stage.names("monitor"))
    wait_for("a quorum", lambda: stage.ask("status"))


def roles(stage):
    stage.up()
    stage.admit_usual()
    viewer, former = stage.root / "viewer.pem", stage.root / "former.pem"
    stage.run("credential", "issue", "read-only", "viewer", "-o", viewer)
    stage.run("credential", "issue", "admin", "former", "-o", former)
    stage.run("--credential", former, "volume", "create", "idle", "--size", "4M")
    stage.run("credential", "revoke", "former")
    changes = [
        "volume create x --size 1G", "volume delete idle --yes", "volume resize idle --size 1G",
        "volume share idle", "volume grant idle --none", "node drain node-0", "node sideline node-0",
        "node declare-lost node-0 --yes", "config set rebuild-after 1s", "scrub", "token node",
        "monitor remove monitor-2", "credential revoke node-0", f"monitor backup {stage.root}/b",
        f"credential issue admin me -o {stage.root}/me.pem",
    ]
    outsiders = [former, credential(stage, "node-0"), credential(stage, "gateway-0")]
    for _ in range(2):
        stage.run("--credential", viewer, "status")
        tries = [(viewer, it) for it in changes] + [(it, changes[0]) for it in outsiders]
        for holder, line in tries + [(it, "volume list") for it in outsiders]:
            done = stage.attempt("--credential", holder, *line.split())
            require(done.returncode and not done.stdout, f"{holder.name} was allowed `{line}`")
        restart_monitors(stage)


def grants(stage):
    stage.up()
    stage.admit("mine", 8, [0])
    stage.run("volume", "create", "idle", "--size", "4M", "--shared")
    for volume in "mine", "idle":
        stage.run("volume", "grant", volume, "gateway-0")
    for _ in range(2):
        require(opened(stage, "gateway-0", "idle"), "a granted gateway is refused")
        require(not opened(stage, "gateway-1", "idle"), "a gateway opened what it was not granted")
        restart_monitors(stage)
        stage.kill("gateway-1")
        stage.start("gateway-1")
        time.sleep(1)


def can_read(handle):
    try:
        cookie = handle.aio_pread(nbd.Buffer(4096), 0)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline and not handle.aio_is_closed():
            handle.poll(100)
            if handle.aio_command_completed(cookie):
                return True
    except nbd.Error:
        pass
    return False


def revocation(stage):
    """A revoked gateway loses what it has open, even once those who knew of it have restarted."""
    stage.up()
    stage.admit("bystander", 32, [0])
    stage.run("volume", "create", "secret", "--size", "4M")
    handle = opened(stage, "gateway-1", "secret")
    handle.pwrite(b"s" * 4096, 0)
    stage.send("gateway-1", signal.SIGSTOP)
    stage.run("credential", "revoke", "gateway-1")
    stage.run("credential", "revoke", "node-5")
    time.sleep(1)
    others = [name for name in stage.names("node") + stage.names("monitor") if name != "node-5"]
    stage.kill(*others)
    stage.start(*others)
    stage.send("gateway-1", signal.SIGCONT)
    require(not can_read(handle), "a revoked gateway was served")
    stage.tell_tenants("audit")
    require(stage.ask("status")["nodes"][5]["state"] == "down", "a revoked node is in service")
    require(opened(stage, "gateway-0", "secret").pread(4096, 0) == b"s" * 4096, "WRONG ANSWER")
    for role, name in ("node", "node-5"), ("gateway", "gateway-1"):
        stage.kill(name)
        credential(stage, name).unlink()
        stage.run("credential", "issue", role, name, "-o", credential(stage, name))
        stage.start(name)


def renewal(stage):
    stage.up()
    stage.admit_usual()
    for name in stage.names() + ["admin"]:
        stage.run("credential", "renew", credential(stage, name), "--revoke-old")
    counts = stage.tell_tenants("audit")
    require(not any(it.get("broken") for it in counts.values()), f"renewal broke connections: {counts}")


def new_authority(stage):
    """A node is down during each step."""
    stage.up()
    stage.admit_usual()
    former = stage.root / "former.pem"
    stage.run("credential", "issue", "admin", "former", "-o", former)
    for step in "begin", "switch", "finish":
        stage.kill("node-0")
        stage.run("credential", "replace-authority", step)
        for name in stage.names() + ["admin"]:
            stage.run("credential", "renew", credential(stage, name))
        time.sleep(3)
        stage.start("node-0")
        stage.heals()
    require(stage.attempt("--credential", former, "status").returncode, "the old key still opens")
    stage.kill(*stage.names())
    stage.start(*stage.names())


def old_bytes(stage):
    """Slots that held one tenant's bytes go to the next, while a node misses the deletion."""
    stage.up(nodes=4)
    for absent in stage.names("node")[:3]:
        stage.run("volume", "create", "tenant", "--size", 24 * CHUNK)
        handle = opened(stage, "gateway-0", "tenant")
        for chunk in range(24):
            handle.pwrite(b"S" * CHUNK, chunk * CHUNK)
        handle.shutdown()
        stage.kill(absent)
        wait_for("the deletion", lambda: not stage.attempt("volume", "delete", "tenant", "--yes").returncode)
        tenant = stage.admit("tenant", 24, [0])
        time.sleep(2)
        stage.start(absent)
        stage.heals()
        tenant.kill()
        stage.tenants.remove(tenant)
        handle = opened(stage, "gateway-1", "tenant")
        for chunk in range(24):
            require(b"S" * 16 not in handle.pread(CHUNK, chunk * CHUNK), "WRONG ANSWER: another's bytes")
        handle.shutdown()
        wait_for("the deletion", lambda: not stage.attempt("volume", "delete", "tenant", "--yes").returncode)
    wait_for("the space to be freed", lambda: stage.ask("status")["used_bytes"] == 0, 60)
    stage.admit_usual()


PLAYS = [roles, grants, revocation, renewal, new_authority, old_bytes]
