"""What the scripts share: namespaces of their own, a cluster of real processes, its faults and its clients.

Importing this starts the script again in those namespaces, in an empty directory in memory. Everything that it starts ends
with it, so nothing here cleans up. To run a script by hand, as root, with its `control` or other arguments:

    PYTHONPATH=crates/ballast/tests/known_issues BALLAST=target/debug/ballast REPOSITORY=. /usr/bin/python3 SCRIPT

Set $KEEP to a folder to keep the logs.
"""

# ruff: noqa: F401
from .clients import Load, NvmeHost, Refused, block, connect, peek, poke, read
from .cluster import Cluster, Commands, blank_disks, cut, fault_disk, paused
from .script import (
    BALLAST,
    BLOCK,
    CONTROL,
    DIR,
    GIB,
    KIB,
    MIB,
    OLD_BALLAST,
    Failed,
    Later,
    allow,
    call,
    eventually,
    give_up,
    now,
    output_of,
    patiently,
    say,
    sh,
    sleep,
    spawn,
    undecided,
    until,
    verdict,
    within,
    words_of,
)
