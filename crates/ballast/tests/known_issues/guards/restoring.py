"""The runbook's "Lost quorum", for the cluster of deployed.py."""

import shutil

from rig import DIR


def attempt_restore(cluster, backup):
    cluster.terminate(*cluster.running)
    for name in cluster.monitors:
        shutil.rmtree(DIR / name / "state")
    for name in cluster.nodes:
        (DIR / f"{name}.json").write_text(cluster.run("node", "inventory", cluster.config(name)))
    return cluster.attempt("monitor", "restore", cluster.config("monitor-0"), backup, *[f"{it}.json" for it in cluster.nodes])


def restore(cluster, backup):
    done = attempt_restore(cluster, backup)
    assert done.returncode == 0, done.stderr
    cluster.start(*cluster.running)
    cluster.settle()
