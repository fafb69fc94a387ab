"""Ballast and Ceph behind one interface: three copies, one disk and failure domain for each node."""

import json
import os
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor


def run(*argv, stdin=""):
    done = subprocess.run([str(word) for word in argv], input=stdin, text=True, capture_output=True)
    if done.returncode:
        raise RuntimeError(f"{' '.join(done.args)}: {done.stderr[-2000:]}")
    return done.stdout


def wait_for(what, ready, seconds=240):
    deadline = time.monotonic() + seconds
    while not ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waiting for {what}")
        time.sleep(0.2)


def side_by_side(work, items):
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(work, items))


class Cluster:
    """A subclass starts its daemons in `start`, and lists their pids in `daemons`."""

    def __init__(self, folder, disks):
        self.folder, self.disks = folder, disks
        self.children, self.daemons = [], []

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            os.killpg(child.pid, signal.SIGKILL)
        for child in self.children:
            child.wait()

    def spawn(self, *argv):
        with open(self.folder / "output.log", "a") as log:
            child = subprocess.Popen(
                [str(word) for word in argv],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
            )
        self.children.append(child)
        return child.pid

    def usage(self):
        """CPU seconds and resident bytes, over all the daemons."""
        ticks = pages = 0
        for pid in self.daemons:
            with open(f"/proc/{pid}/stat") as stat:
                fields = stat.read().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
            pages += int(fields[21])
        return ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGE_SIZE")


class Ballast(Cluster):
    name = "Ballast"

    def __init__(self, folder, disks, program, up_arguments):
        super().__init__(folder, disks)
        self.program, self.up_arguments = program, up_arguments
        self.cluster = folder / "cluster"

    def launch(self):
        disks = [word for disk in self.disks for word in ("--disk", disk)]
        self.spawn(self.program, "up", "--dir", self.cluster, *disks, *self.up_arguments)

    def start(self):
        self.launch()
        listing = self.cluster / "cluster.json"
        wait_for("ballast up", listing.exists)
        self.daemons = [process["pid"] for process in json.loads(listing.read_text())["processes"]]

    def create(self, volume, size):
        run(self.program, "--cluster", self.cluster, "volume", "create", volume, "--size", size)

    def uri(self, volume):
        return f"nbd://127.0.0.1:10809/{volume}"

    def fio_target(self, volume):
        return ["--ioengine=nbd", f"--uri={self.uri(volume)}"]


class Ceph(Cluster):
    """BlueStore, set up as a careful operator would for flash: see `CONFIGURATION`."""

    name = "Ceph"

    CONFIGURATION = """
        [global]
        fsid = {fsid}
        mon_host = [v2:127.0.0.1:3300]
        public_addr = 127.0.0.1
        cluster_addr = 127.0.0.1
        ms_bind_msgr1 = false
        run_dir = {folder}
        crash_dir = {folder}
        log_file = {folder}/$name.log
        mon_cluster_log_file = {folder}/cluster.log
        mon_data = {folder}/$name
        mgr_data = {folder}/$name
        osd_data = {folder}/$name
        crush_location = root=default host=host-$id
        mon_data_avail_crit = 0
        auth_cluster_required = none
        auth_service_required = none
        auth_client_required = none
        osd_pool_default_size = 3
        osd_pool_default_min_size = 2
        osd_pool_default_pg_autoscale_mode = off
        # The client's cache would acknowledge writes that are not durable.
        rbd_cache = false
        # Ceph takes a file for a spinning disk. These are its defaults for flash.
        bluestore_debug_enforce_settings = ssd
        osd_op_num_shards = 8
        osd_op_num_threads_per_shard = 2
        osd_recovery_max_active = 10
        osd_recovery_sleep_hdd = 0
        osd_recovery_sleep_hybrid = 0
    """
    # Even the log that Ceph keeps in memory costs it speed.
    SILENCED = "auth bdev bluefs bluestore crush ms objecter optracker osd rbd rocksdb throttle tp"

    def __init__(self, folder, disks):
        super().__init__(folder, disks)
        self.conf = folder / "ceph.conf"
        self.fsid = uuid.uuid4()
        self.groups = 1 << (len(disks) * 50).bit_length() - 1

    def tool(self, program, *arguments):
        return run(program, "-c", self.conf, *arguments)

    def daemon(self, program, name):
        self.daemons.append(self.spawn(program, "-c", self.conf, "-f", "-i", name))

    def start(self):
        lines = self.CONFIGURATION.format(fsid=self.fsid, folder=self.folder).splitlines()
        lines += [f"debug_{part} = 0/0" for part in self.SILENCED.split()]
        self.conf.write_text("".join(line.strip() + "\n" for line in lines))
        members = self.folder / "members"
        run("monmaptool", "--create", "--fsid", self.fsid, "--addv", "a", "[v2:127.0.0.1:3300]", members)
        self.tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", members)
        self.daemon("ceph-mon", "a")
        (self.folder / "mgr.a").mkdir()
        self.tool("ceph", "config", "set", "mgr", "mgr/balancer/active", "false", "--force")
        self.daemon("ceph-mgr", "a")
        side_by_side(self.add_disk, range(len(self.disks)))
        wait_for("the OSDs", lambda: self.status()["osdmap"]["num_up_osds"] == len(self.disks))
        self.tool("ceph", "osd", "pool", "create", "rbd", self.groups)
        self.even_out()
        wait_for("clean placement groups", self.is_clean)
        self.tool("rbd", "pool", "init", "rbd")

    def add_disk(self, number):
        home, identity = self.folder / f"osd.{number}", uuid.uuid4()
        home.mkdir()
        (home / "block").symlink_to(self.disks[number])
        self.tool("ceph", "osd", "new", identity, number)
        self.tool("ceph-osd", "--mkfs", "-i", number, "--osd-uuid", identity)
        self.daemon("ceph-osd", number)

    def even_out(self):
        """Does the balancer's work before any data is there to move."""
        layout, moves = self.folder / "osdmap", self.folder / "moves"
        self.tool("ceph", "osd", "getmap", "-o", layout)
        run("osdmaptool", layout, "--upmap", moves, "--upmap-deviation=1", "--upmap-max=999")
        self.tool("ceph", "osd", "set-require-min-compat-client", "luminous")
        side_by_side(lambda move: self.tool(*move.split()), moves.read_text().splitlines())

    def status(self):
        return json.loads(self.tool("ceph", "status", "--format=json"))

    def is_clean(self):
        groups = self.status()["pgmap"]
        counts = {state["state_name"]: state["count"] for state in groups.get("pgs_by_state", [])}
        return counts.get("active+clean", 0) == groups["num_pgs"] >= self.groups

    def create(self, volume, size):
        self.tool("rbd", "create", "--size", size, volume)

    def uri(self, volume):
        """Through qemu-nbd, on a Unix socket: over TCP it delays its answers."""
        socket = self.folder / f"{volume}.socket"
        if not socket.exists():
            self.spawn("qemu-nbd", "--persistent", "--format=raw", "--cache=none", f"--socket={socket}",
                       f"--export-name={volume}", f"rbd:rbd/{volume}:conf={self.conf}")
            wait_for("qemu-nbd", socket.exists)
        return f"nbd+unix:///{volume}?socket={socket}"

    def fio_target(self, volume):
        os.environ["CEPH_CONF"] = str(self.conf)
        return ["--ioengine=rbd", "--pool=rbd", f"--rbdname={volume}"]
