#!/usr/bin/python3
"""Under Cinder a failed live migration has left its target's attachment behind, with no connection. The instance is then migrated to
a third host. That succeeds, and the source is detached. NBD clients play the hosts.

The guest should write, unless the driver has refused the migration. With `control`, the failed target's attachment has been deleted.
"""

import os
from pathlib import Path

from rig import BALLAST, CONTROL, DIR, Cluster, call, verdict

repository = os.environ["REPOSITORY"]
cluster = Cluster(2)
os.environ.update(PYTHONPATH=f"{repository}/packaging/cinder:{repository}/packaging/cinder/tests", ROLLS_BACK="yes" if CONTROL else "no")
python, steps = f"{repository}/target/cinder/venv/bin/python", Path(__file__).with_name("cinder_retry.py")
done = call(python, "-B", "-W", "ignore", steps, DIR / "c", BALLAST, "nqn.2027-01.test:unused", timeout=110)
assert "result" in done.stdout, done.stderr[-1500:]
print(done.stdout.strip())
outcome = done.stdout.split()[-1]
verdict(outcome not in ("done", "refused"), f"the migrated guest's first write: {outcome}")
