"""Growing a cluster through splits, and restoring its monitors, while things go wrong."""

import time

from faults import after, rage
from stage import require, wait_for


def add_nodes(stage, count):
    first = len(stage.names("node"))
    disks = [word for number in range(first, first + count) for word in ("--disk", stage.make_disk(number))]
    stage.run("node", "add", *disks)
    stage.find_processes()


def groups(stage):
    return (stage.ask("status") or {"groups": {"total": 0}})["groups"]["total"]


def grow_in_storm(stage):
    """From 6 nodes to 48. A split waits for a clean cluster, so the faults come in gusts."""
    stage.up()
    stage.admit_usual(chunks=128)
    for count, expected in (6, 512), (12, 1024), (24, 2048):
        add_nodes(stage, count)
        rage(stage, after(8))
        wait_for("a split", lambda: groups(stage) >= expected, 300)
        rage(stage, after(5))
        stage.heals()


def old_across_splits(stage):
    """Nodes and a monitor return on disks from before two splits."""
    stage.up()
    stage.admit_usual(chunks=128)
    saved = {}
    for name in "node-0", "node-1", "monitor-0":
        stage.kill(name)
        saved[name] = stage.back_up(name)
        stage.start(name)
        stage.heals()
    add_nodes(stage, 18)
    wait_for("two splits", lambda: groups(stage) >= 1024, 300)
    for names in ["node-0"], ["node-0", "node-1", "monitor-0"]:
        stage.kill(*names)
        for name in names:
            stage.roll_back(name, saved[name])
        stage.start(*names)
        stage.heals()


def restore_from(stage, backup):
    """Follows the runbook."""
    stage.kill(*stage.names())
    inventories = [stage.root / f"{name}.json" for name in stage.names("node")]
    for name, inventory in zip(stage.names("node"), inventories):
        inventory.write_text(stage.run("node", "inventory", stage.processes[name]["argv"][-1]))
    for name in stage.names("monitor"):
        stage.wipe(name)
    stage.run("monitor", "restore", stage.processes["monitor-0"]["argv"][-1], backup, *inventories)
    stage.start(*stage.names())


def restore(stage):
    """The backup is out of date in every way, and the cluster dies in the middle of a drain."""
    stage.up()
    stage.admit_usual()
    backup = stage.root / "backup"
    stage.run("monitor", "backup", backup)
    later = [stage.admit(f"later-{number}", 16, [0]) for number in range(2)]
    add_nodes(stage, 6)
    wait_for("a split", lambda: groups(stage) >= 512)
    for attempt in range(3):
        stage.kill(f"node-{attempt}")
        stage.run("node", "drain", f"node-{attempt + 3}")
        time.sleep(0.4 * attempt + 0.2)
        for tenant in later:
            tenant.kill()
            stage.tenants.remove(tenant)
        restore_from(stage, backup)
        stage.heals()
        # These must begin as zeroes, whatever numbers the forgotten volumes had.
        later = [stage.admit(f"later-{number}", 16, [0]) for number in range(2)]
        time.sleep(2)
        stage.tell_tenants("audit")


def restore_with_old_disk(stage):
    stage.up()
    stage.admit_usual()
    backup = stage.root / "backup"
    stage.run("monitor", "backup", backup)
    stage.kill("node-0")
    saved = stage.back_up("node-0")
    stage.start("node-0")
    stage.heals()
    stage.kill(*stage.names())
    stage.roll_back("node-0", saved)
    restore_from(stage, backup)


def restore_after_resize(stage):
    """The runbook says to repeat a resize. What was written beyond the old end must then be there."""
    stage.up()
    stage.run("volume", "create", "grown", "--size", "4M")
    backup = stage.root / "backup"
    stage.run("monitor", "backup", backup)
    stage.run("volume", "resize", "grown", "--size", "64M")
    stage.serve("grown", 16, [0])
    time.sleep(2)
    stage.tell_tenants("hold")
    restore_from(stage, backup)
    wait_for("a healthy cluster", stage.is_healthy)
    require(stage.ask("volume", "list")[0]["size"] == 4 << 20, "the backup's size is not restored")
    stage.run("volume", "resize", "grown", "--size", "64M")


def salvage(stage):
    """The only copy left is an old one, though nothing has been written since."""
    stage.up(nodes=3)
    stage.admit_usual()
    stage.tell_tenants("hold")
    stage.kill("node-1")
    saved = stage.back_up("node-1")
    stage.start("node-1")
    stage.heals()
    time.sleep(2)
    stage.kill(*stage.names("node"))
    stage.wipe("node-0")
    stage.roll_back("node-1", saved)
    stage.wipe("node-2")
    stage.start(*stage.names("node"))
    wait_for("advice", lambda: "node-1" in stage.ask("status")["salvageable"], 60)
    stage.run("node", "salvage", "node-1", "--yes")
    stage.heals()
    stage.tell_tenants("go")


PLAYS = [grow_in_storm, old_across_splits, restore, restore_with_old_disk, restore_after_resize, salvage]
