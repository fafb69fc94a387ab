# mends24-3: repair is blamed for a slow disk

**Found by** [an attempt to break](../checks/mends24.md) the fix of [ci-12](ci-12-repair-was-forgotten-between-its-bursts.md). It breaks P132, and is open. It is older than that fix, but has become worse. Only a report is wrong.

**How it shows.** Three weak disks were rebuilding a dead node's data, with isolation off and a light guest. One disk turned 200 ms slow. After 16 s the disks' limits were lifted, and that disk stayed slow for 14 s more.

| build | seconds in which `volume explain` named the slow node |
| --- | --- |
| before the fix | 17 of 30, and 15 of 30 |
| with the fix | 0 of 30, 0 of 30, and 0 of 16 in a run that ended early |
| with the fix, and no repair | 29 of 30 |

Nearly all other seconds were put down to repair. Repair did go on throughout, so it may have added to the delay. Isolation, which is on by default, was not tried.

**Cause,** by reading. `Users::crowd` now names repair for 2 s after each piece, which covers the gaps in which the node used to be named.
`has_slow_disk` should keep a slow disk from naming a crowd. Why it did not was not traced.

**A fix to try.** Find out whether a disk that repair keeps busy is ever timed alone. Nothing has been tried.

The script prints each second's cause, and gives no verdict. With `control` there is no repair.

**Script.** No test runs it yet. It belongs in `leads/`.

```python
from rig import *
c = Cluster(1, 1, 4, "--faults")
def disk(n, order):
    with socket.socket(socket.AF_UNIX) as s:
        s.connect(c.all[n]["faults"]); s.sendall(f"{order}\n".encode()); assert s.recv(100).strip() == b"ok"
c.run("volume", "create", "vm", "--size", "64M"); c.run("volume", "create", "bulk", "--size", "384M")
for v, m in ("vm", 64), ("bulk", 384):
    h = connect(c.uri(v)); [h.pwrite(b"x" * (1 << 20), i << 20) for i in range(m)]; h.shutdown()
c.run("config", "set", "isolation", "off")
spawn("fio", "fio", *"--name=j --thread --ioengine=nbd --time_based --runtime=150 --rw=randrw --bs=4k --rate_iops=5".split(), f"--uri={c.uri('vm')}")
def look(w, s):
    sleep(s); say(w, "moving", c.json("status")["groups"]["moving"], [f"{x.get('cause')}/{x.get('culprit') or ''}" for x in c.json("volume", "explain", "vm")[-s:]])
[disk(n, "limit 4 200") for n in c.nodes]
c.run("config", "set", "rebuild-after", "1s"); CONTROL or c.stop("node-3")
assert CONTROL or until(lambda: c.json("status")["groups"]["moving"], 40)
look("repair alone", 5)
disk("node-1", "slow 200 200 1"); look("repair and slow node-1", 16)
[disk(n, "limit 0 0") for n in c.nodes[:3]]; look("limits lifted", 14)
leave(0)
```
