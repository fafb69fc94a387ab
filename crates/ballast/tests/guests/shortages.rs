//! A gateway that has run out of descriptors or of room for its files goes on serving its guests.

use ballast_verify::cluster::{Cluster, Options, has_namespaces};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::blkio::Disk;
use crate::initiator::{Host, Queue};
use crate::raw::Raw;
use crate::reload::reload;
use crate::reload_storm::{write_and_check, write_and_check_ring};
use crate::{MIB, eventually, needs, noise, nvme, options, path_of, sh};

/// A volume on each front.
struct Fronts {
    cluster: Cluster,
    host: Host,
    ring: String,
}

/// A guest of each.
struct Guests(Raw, (Queue, Queue), Disk);

impl Fronts {
    fn start() -> Self {
        let up_args = vec!["--lanes".into(), "3".into()];
        let cluster = Options { up_args, ..options() }.start().unwrap();
        let host = nvme::export(&cluster, MIB);
        cluster.run("volume create plain ring --size 1M").unwrap();
        let ring = cluster.run("vhost add ring").unwrap().trim().into();
        Self { cluster, host, ring }
    }

    fn connect(&self) -> Guests {
        let plain = Raw::open(&self.cluster.uri(0, "plain")).unwrap();
        Guests(plain, self.host.open().unwrap(), Disk::open(&self.ring, 1, 8192).unwrap())
    }

    fn pid(&self) -> i32 {
        self.cluster.process("gateway-0").unwrap().pid
    }
}

impl Guests {
    fn work(&mut self, round: u64) {
        let Self(plain, (_, queue), disk) = self;
        write_and_check(plain, round);
        nvme::write(queue, 0, &noise(round, 4096)).unwrap();
        nvme::assert_holds(queue, 0, &noise(round, 4096));
        write_and_check_ring(disk, round);
    }
}

#[test]
fn with_no_descriptors_left_guests_go_on_even_through_restarts_of_the_cluster() {
    let fronts @ Fronts { cluster, .. } = &Fronts::start();
    let mut guests = fronts.connect();
    guests.work(0);
    sh(cluster, &format!("prlimit --pid {} --nofile=256:", fronts.pid()));
    let mut crowd = Vec::from_iter((0..600).map(|_| Raw::connect(&cluster.uri(0, "")).unwrap()));
    // Each opens a volume as soon as it is accepted, and keeps that.
    crowd.iter_mut().for_each(|it| it.send(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x05plain"));
    let status = || cluster.command("status").output().unwrap().stdout;
    eventually("a warning", || {
        String::from_utf8_lossy(&status()).contains("limit of open files").then_some(())
    });
    for (round, name) in (1..).zip(cluster.others("gateway-0")) {
        cluster.restart(&name).unwrap();
        guests.work(round);
    }

    sh(cluster, &format!("prlimit --pid {} --nofile=4096:", fronts.pid()));
    crowd.iter_mut().for_each(|it| drop(it.receive(18 + 10).unwrap()));
    drop(crowd);
    reload(cluster);
    guests.work(0);
}

#[test]
fn with_its_file_systems_full_guests_come_and_go_on_through_a_reload() {
    if !has_namespaces() {
        return needs::skip("it gives the gateway file systems of its own");
    }
    let fronts @ Fronts { cluster, .. } = &Fronts::start();
    cluster.terminate("gateway-0").unwrap();
    // SAFETY: the thread goes on sharing its descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    let (small, sockets) = ("/dev/shm/ballast-$(id -u)", path_of(cluster, "gateway-0", "vhost"));
    let mount = format!(
        "mount --make-rprivate / && mount -t tmpfs -o size=16m,nr_inodes=64,mode=700 small {small}"
    );
    sh(cluster, &format!("{mount} && mv {sockets} {small}/vhost && ln -s {small}/vhost {sockets}"));
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || cluster.run("vhost add ring").ok());
    let fill =
        format!("cat /dev/zero >>{small}/big; for it in $(seq 64); do touch {small}/$it; done");
    sh(cluster, &format!("({fill}) || ! touch {small}/more"));
    let mut guests = fronts.connect();
    for round in 0..3 {
        guests.work(round);
        reload(cluster);
    }
    guests.work(3);
}
