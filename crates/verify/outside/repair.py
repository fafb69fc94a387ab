"""Promise 5, timed by fio on FUSE disks. These print figures and pass no verdict on them."""

import collections
import signal
import time

from stage import require, wait_for

VOLUMES, SIZE, RATE = 8, "768M", 500
WARM_UP, HEALTHY, WINDOW = 8, 20, 10


def fio(stage, *options):
    uri = stage.processes["gateway-0"]["nbd"]
    jobs = [word for it in range(VOLUMES) for word in (f"--name=v-{it}", f"--uri={uri}/v-{it}")]
    return stage.spawn(["fio", "--ioengine=nbd", f"--size={SIZE}", "--refill_buffers", *options, *jobs])


def p99(samples, start, end):
    chosen = sorted(latency for at, latency in samples if start <= at < end)
    return chosen[len(chosen) * 99 // 100]


def measure(stage, prepare, begin):
    require(stage.fuse, "this needs --fuse")
    stage.DISK_SIZE = 4 << 30
    stage.up(nodes=9)
    stage.admit("witness", 8, [1])
    time.sleep(1)
    stage.tell_tenants("hold")
    stage.run("volume", "create", "v", "--size", SIZE, "--count", VOLUMES)
    stage.run("config", "set", "rebuild-after", "1s")
    prepare()
    require(fio(stage, "--rw=write", "--bs=1M", "--iodepth=2").wait() == 0, "fio failed")
    for name in stage.names("node"):
        stage.disk(name, "limit 200 20000")
    shape = ["--rw=randrw", "--rwmixwrite=70", "--bs=4k", "--iodepth=128", "--time_based", "--runtime=400"]
    pace = [f"--rate_iops={RATE * 3 // 10},{RATE * 7 // 10}", "--rate_process=poisson"]
    load = fio(stage, *shape, *pace, f"--write_lat_log={stage.root}/timed", "--log_unix_epoch=1")
    time.sleep(WARM_UP + HEALTHY)
    onset = time.time()
    begin()
    time.sleep(3)
    status = wait_for("the repair", lambda: time.sleep(0.5) or stage.is_clean(), 300)
    end = time.time()
    load.send_signal(signal.SIGINT)
    load.wait()
    report(stage, onset, end, status)


def report(stage, onset, end, status):
    volumes = collections.defaultdict(list)
    for log in stage.root.glob("timed_lat.*.log"):
        for line in log.read_text().splitlines():
            milliseconds, nanoseconds = line.split(",")[:2]
            volumes[log.name].append((int(milliseconds) / 1e3, int(nanoseconds) / 1e6))
    everyone = sum(volumes.values(), [])
    ratio = lambda samples, start, end: p99(samples, start, end) / p99(samples, onset - HEALTHY, onset)
    starts = range(0, max(1, int(end - onset) - 2), WINDOW)
    print(
        f"       p99 {p99(everyone, onset - HEALTHY, onset):.2f} -> {p99(everyone, onset, end):.2f} ms,",
        f"worst volume {max(ratio(it, onset, end) for it in volumes.values()):.2f}x,",
        f"worst {WINDOW} s {max(ratio(everyone, onset + it, onset + it + WINDOW) for it in starts):.2f}x,",
        f"clean after {end - onset:.0f} s, {sum(it['times_sidelined'] for it in status['nodes'])} sidelined",
    )


def time_rebuild(stage):
    measure(stage, lambda: None, lambda: stage.kill("node-3"))
    stage.start("node-3")


def time_drain(stage):
    measure(stage, lambda: None, lambda: stage.run("node", "drain", "node-3"))


def time_undrain(stage):
    order = lambda *words: lambda: stage.run("node", *words)
    measure(stage, order("drain", "node-3", "--wait"), order("undrain", "node-3"))


PLAYS = [time_rebuild, time_drain, time_undrain]
