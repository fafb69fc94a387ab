//! The holder has copies of the NVMe sockets, so that a gateway's death fails none of a host's sends.

use std::io::Read;
use std::time::Duration;
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Options};
use rustix::process::{Pid, Signal, kill_process};

use crate::initiator::{Entry, Host, Queue, WRITE};
use crate::nvme::{assert_holds, export, write};
use crate::nvme_linux::boot_without_multipath;
use crate::reload::{configure, reload};
use crate::{MIB, eventually, noise, options, start};

/// Each holder in this test's network, with the number of connections that it has.
fn holders() -> Vec<(Pid, usize)> {
    let network = fs::read_link("/proc/thread-self/ns/net").unwrap();
    let holder = |entry: fs::DirEntry| {
        let line = fs::read(entry.path().join("cmdline")).ok()?;
        let is_here = fs::read_link(entry.path().join("ns/net")).is_ok_and(|it| it == network);
        (is_here && line == b"ballast\0daemon\0holder\0").then_some(())?;
        let connections = fs::read_to_string(entry.path().join("net/tcp")).ok()?;
        let inodes = connections.lines().filter_map(|it| it.split_whitespace().nth(9));
        let names: Vec<_> = inodes.map(|inode| format!("socket:[{inode}]")).collect();
        let files = fs::read_dir(entry.path().join("fd")).ok()?.flatten();
        let files = files.filter_map(|it| fs::read_link(it.path()).ok());
        let count = files.filter(|file| names.iter().any(|it| file.as_os_str() == &**it)).count();
        Some((Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?, count))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(holder).collect()
}

/// Waits until there is one holder, which is not the `former` one and has so many connections.
fn await_holder(former: Option<Pid>, connections: usize) -> Pid {
    eventually("the holder", || match holders()[..] {
        [(pid, count)] if Some(pid) != former && count == connections => Some(pid),
        _ => None,
    })
}

/// The host is told that the queue has ended, and notices only after a pause. Its sends must succeed.
fn send_past_the_end(queue: &mut Queue) {
    assert_eq!(queue.socket.read_to_end(&mut Vec::new()).unwrap(), 0);
    thread::sleep(Duration::from_secs(3));
    for _ in 0..32 {
        queue.submit(Entry::io(WRITE, 0, 1 << 20), &noise(2, MIB));
        queue.flush().expect("no send fails");
    }
}

fn outlives_a_kill(cluster: &Cluster, host: &Host, mut queue: Queue) {
    write(&mut queue, 0, &noise(1, 4096)).unwrap();
    cluster.restart("gateway-0").unwrap();
    send_past_the_end(&mut queue);
    eventually("the gateway", || cluster.run("vhost list").ok());
    let (_admin, mut queue) = eventually("the volume", || host.open().ok());
    assert_holds(&mut queue, 0, &noise(1, 4096));
}

#[test]
fn a_gateway_that_is_killed_fails_no_send_of_its_host_and_writes_none_of_them() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (_admin, queue) = host.open().unwrap();
    outlives_a_kill(&cluster, &host, queue);
}

/// It may only have been paused, and goes on sending when it wakes.
#[test]
fn a_host_that_has_missed_its_keep_alives_or_been_replaced_has_no_send_fail_and_none_written() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (_admin, mut silent) = Host { keep_alive: 1000, ..host.clone() }.open().unwrap();
    send_past_the_end(&mut silent);
    let (_admin, mut replaced) = host.open().unwrap();
    let (_admin, mut queue) = host.open().unwrap();
    send_past_the_end(&mut replaced);
    assert_holds(&mut queue, 0, &[0; 4096]);
}

#[test]
fn a_reload_moves_the_sockets_to_a_holder_of_the_new_program() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (_admin, queue) = host.open().unwrap();
    let first = await_holder(None, 2);
    reload(&cluster);
    await_holder(Some(first), 2);
    outlives_a_kill(&cluster, &host, queue);
}

#[test]
fn a_queue_that_a_reload_cannot_keep_is_seen_out_by_the_old_holder() {
    let cluster = start();
    let (_admin, mut queue) = export(&cluster, MIB).open().unwrap();
    await_holder(None, 2);
    // The next program takes over only hosts that have proved who they are.
    configure(&cluster, "nvme-secrets = 'secrets'");
    fs::write(crate::config_of(&cluster, "gateway-0").with_file_name("secrets"), "").unwrap();
    reload(&cluster);
    send_past_the_end(&mut queue);
}

#[test]
fn a_holder_that_dies_is_replaced_and_one_that_is_paused_holds_up_no_host() {
    let cluster = start();
    let host = export(&cluster, MIB);
    let (_admin, queue) = host.open().unwrap();
    let first = await_holder(None, 2);
    kill_process(first, Signal::STOP).unwrap();
    // More than its channel has room for.
    let served = (0..1000).try_for_each(|_| {
        write(&mut eventually("the number", || host.connect(2).ok()), 0, &noise(3, 4096))
    });
    kill_process(first, Signal::KILL).unwrap();
    served.unwrap();
    await_holder(Some(first), 2);
    outlives_a_kill(&cluster, &host, queue);
}

#[test]
fn a_holder_keeps_no_queue_that_has_ended_and_ends_after_its_gateway_and_hosts() {
    let cluster = start();
    let host = export(&cluster, MIB);
    await_holder(None, 0);
    let (replaced, current) = (host.open().unwrap(), host.open().unwrap());
    drop(replaced);
    let extra = host.connect(2).unwrap();
    await_holder(None, 3);
    drop(extra);
    await_holder(None, 2);
    cluster.kill("gateway-0").unwrap();
    await_holder(None, 2);
    drop(current);
    eventually("the holder to end", || holders().is_empty().then_some(()));
}

#[test]
fn a_host_that_is_still_connecting_has_each_command_refused_when_its_gateway_is_killed() {
    const BUSY: u16 = 0x181;
    let cluster = start();
    let host = Host { has_digests: true, ..export(&cluster, MIB) };
    let enable = Entry::fabrics(0, 0).with(44, &[0x14]).with(48, &[1]);
    let mut admin = host.connect(0).unwrap();
    let (mut other, connect, names) = Host { volume: "other".into(), ..host }.greet(0);
    await_holder(None, 2);
    // The gateway takes this command, and waits for the monitors. Its lobby then answers later ones.
    cluster.names("monitor").iter().for_each(|name| cluster.pause(name).unwrap());
    other.submit(connect, &names);
    other.flush().unwrap();
    (0..3).for_each(|_| _ = admin.ask(enable, &[]).unwrap());
    cluster.kill("gateway-0").unwrap();
    assert_eq!(other.completion().unwrap().1, Err(BUSY));
    (0..3).for_each(|_| assert_eq!(admin.ask(enable, &[]), Err(BUSY)));
    drop((admin, other));
    eventually("the holder to end", || holders().is_empty().then_some(()));
}

/// Without the holder, about one kill in two ends a reader with SIGPIPE or an error.
#[test]
fn no_program_of_a_busy_linux_host_fails_when_its_gateway_is_killed() {
    const READ: &str = "dd if=/dev/nvme0n1 of=/dev/null bs=4k iflag=direct status=none";
    const WRITE: &str = "dd if=/dev/zero of=/dev/nvme0n1 bs=1M count=16 oflag=direct status=none";
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    export(&cluster, 64 * MIB);
    for kernel in ["kernel", "kernel-6.12"] {
        let mut machine = boot_without_multipath(&cluster, kernel, "");
        for (jobs, work) in [(16, READ), (2, WRITE)] {
            machine.run(&format!(
                "for job in $(seq {jobs}); do (while :; do {work} || echo $? >>/failed; done) & done"
            ));
        }
        for _ in 0..12 {
            thread::sleep(Duration::from_millis(500));
            cluster.restart("gateway-0").unwrap();
            machine.run(&format!("{READ} count=1"));
        }
        machine.run("! cat /failed");
    }
}
