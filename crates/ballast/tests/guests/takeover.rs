//! A VM is started on another machine while its first is out of touch, and then the first comes back.

use std::os::unix::net::UnixStream;
use std::time::Duration;
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Options};
use ballast_vhost::front_end::{FrontEnd, request};
use serde_json::json;

use crate::bars::{BARRED, assert_barred};
use crate::machine::{AWAIT_REQUEST, Machine};
use crate::raw::Raw;
use crate::restart::{READ, await_log};
use crate::vhost::export;
use crate::{MIB, PROGRAM, config_of, eventually, options, sh};

fn start() -> Cluster {
    Options { gateways: 2, ..options() }.start().unwrap()
}

fn open(cluster: &Cluster) -> Raw {
    eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok())
}

fn take_over(cluster: &Cluster) -> Raw {
    let mut successor = open(cluster);
    assert_eq!(successor.write(0, b"new"), 0);
    successor
}

fn kill(cluster: &Cluster) {
    cluster.kill("gateway-0").unwrap();
}

/// Returns once every thread has stopped. The lanes run on until the thread that has the signal gets a processor.
pub fn pause(cluster: &Cluster) {
    cluster.pause("gateway-0").unwrap();
    let threads = format!("/proc/{}/task", cluster.process("gateway-0").unwrap().pid);
    let runs = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("stat")).is_ok_and(|it| !it.contains(") T "))
    };
    let has_stopped = || !fs::read_dir(&threads).unwrap().flatten().any(runs);
    eventually("the pause", || has_stopped().then_some(()));
}

/// A guest that has been served, and makes a write after the fault.
fn owed_a_write(cluster: &Cluster, fault: fn(&Cluster)) -> (FrontEnd, UnixStream) {
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(export(cluster, MIB)).unwrap());
    guest.introduce(&socket);
    guest.prepare(3, request::WRITE, 0, 0x2000, 4096);
    guest.offer(3);
    eventually("the first write", || guest.status(3));
    fault(cluster);
    guest.write(0x1000, b"old");
    guest.prepare(0, request::WRITE, 0, 0x1000, 4096);
    guest.offer(0);
    (guest, socket)
}

#[track_caller]
fn assert_kept_out(cluster: &Cluster, guest: &FrontEnd, refusals: usize) {
    let is_refused = || cluster.log("gateway-0").matches(BARRED).count() >= refusals;
    eventually("an end", || (is_refused() || guest.status(0).is_some()).then_some(()));
    open(cluster).assert_holds(0, b"new");
    assert_eq!(guest.status(0), None);
}

#[test]
fn a_replaced_vhost_guest_does_not_get_in_while_its_successors_gateway_restarts() {
    let cluster = start();
    let (guest, _socket) = owed_a_write(&cluster, pause);
    let _successor = take_over(&cluster);
    cluster.resume("gateway-0").unwrap();
    await_log(&cluster, BARRED);
    cluster.kill("gateway-1").unwrap();
    // The guest goes on asking. After 5 s of gateway-1's silence, any other client would get the volume.
    thread::sleep(Duration::from_secs(7));
    cluster.restart("gateway-1").unwrap();
    assert_kept_out(&cluster, &guest, 1);
}

#[test]
fn nor_after_its_successor_has_gone_however_often_its_own_gateway_restarts() {
    let cluster = start();
    let (guest, _socket) = owed_a_write(&cluster, kill);
    drop(take_over(&cluster));
    for refusals in 1..=2 {
        cluster.restart("gateway-0").unwrap();
        assert_kept_out(&cluster, &guest, refusals);
    }
}

#[test]
fn nor_when_its_successor_has_an_attachment_on_the_same_gateway() {
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let _old = Raw::open(&uri).unwrap();
    kill(&cluster);
    cluster.restart("gateway-0").unwrap();
    let attached: serde_json::Value = cluster.json("volume attach disk --holder new").unwrap();
    let export = cluster.uri(0, attached["export"].as_str().unwrap());
    let mut successor = eventually("the volume", || Raw::open(&export).ok());
    assert_eq!(successor.write(0, b"new"), 0);
    assert_barred(&cluster, 0);
    cluster.run("volume detach disk --holder new").unwrap();
    assert_barred(&cluster, 0);
}

#[test]
fn the_guests_of_a_shared_volume_come_back_though_it_is_written_elsewhere() {
    let cluster = start();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    let _old = Raw::open(&cluster.uri(0, "disk")).unwrap();
    kill(&cluster);
    let _other = take_over(&cluster);
    cluster.restart("gateway-0").unwrap();
    eventually("the volume", || Raw::open(&cluster.uri(0, "disk")).ok()).assert_holds(0, b"new");
}

#[test]
fn a_reader_on_another_gateway_replaces_nobody() {
    let cluster = start();
    let (guest, _socket) = owed_a_write(&cluster, kill);
    open(&cluster).assert_holds(0, &[0; 3]);
    cluster.restart("gateway-0").unwrap();
    assert_eq!(eventually("the write", || guest.status(0)), 0);
}

/// QEMU sends the write again on a new connection, just as a VM that had been started there would.
#[test]
fn a_replaced_nbd_guest_is_kept_out_too() {
    let cluster = start();
    cluster.create_volume("disk", 64 * MIB).unwrap();
    let socket = crate::path_of(&cluster, "gateway-0", "nbd_socket");
    let device = format!(
        "-blockdev nbd,node-name=disk,server.type=unix,server.path={socket},export=disk,\
         reconnect-delay=600 -device virtio-blk-pci,drive=disk"
    );
    let mut machine = Machine::boot(&cluster, &device);
    machine.run(READ);
    cluster.kill("gateway-0").unwrap();
    let write = "dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct";
    machine.run(&format!("({write}; touch /written) & {AWAIT_REQUEST}"));
    drop(take_over(&cluster));
    cluster.restart("gateway-0").unwrap();
    let wait = "for i in $(seq 45); do [ -e /written ] || sleep 1; done";
    let has_written = machine.succeeds(&format!("{wait}; [ -e /written ]"));
    drop(machine);
    assert!(!has_written, "its old write landed on its successor's");
    open(&cluster).assert_holds(0, b"new");
}

/// Follows the runbook.
fn restore_monitors(cluster: &Cluster) {
    cluster.strike(&cluster.everyone()).unwrap();
    for node in cluster.names("node") {
        let line = format!("node inventory {}", config_of(cluster, &node).display());
        fs::write(cluster.scratch(&format!("{node}.json")), cluster.run(&line).unwrap()).unwrap();
    }
    cluster.names("monitor").iter().for_each(|name| cluster.wipe(name).unwrap());
    let config = config_of(cluster, "monitor-0");
    sh(cluster, &format!("{PROGRAM} monitor restore {} backup node-*.json", config.display()));
    cluster.everyone().iter().for_each(|name| cluster.restart(name).unwrap());
}

#[test]
fn a_restore_of_the_monitors_lets_in_no_guest_that_was_lost_or_barred_after_their_backup() {
    for was_barred in [true, false] {
        let cluster = start();
        let uri = cluster.create_volume("disk", MIB).unwrap();
        cluster.run(&format!("monitor backup {}", cluster.scratch("backup").display())).unwrap();
        let _old = Raw::open(&uri).unwrap();
        kill(&cluster);
        if was_barred {
            drop(take_over(&cluster));
        }
        restore_monitors(&cluster);
        if !was_barred {
            eventually("the volume", || Raw::open(&uri).ok()).assert_holds(0, &[0; 3]);
            drop(take_over(&cluster));
        }
        open(&cluster).assert_holds(0, b"new");
        assert_barred(&cluster, 0);
        cluster.run("volume forget-guests disk").unwrap();
        Raw::open(&uri).unwrap().assert_holds(0, b"new");
    }
}

#[test]
fn a_vm_whose_attachment_has_ended_is_named_while_it_keeps_trying() {
    let cluster = start();
    cluster.create_volume("disk", MIB).unwrap();
    let attached: serde_json::Value = cluster.json("volume attach disk --holder old").unwrap();
    let export = attached["export"].as_str().unwrap();
    cluster.run("volume attach disk --holder new --force").unwrap();
    let named = eventually("the status to name it", || {
        assert!(Raw::open(&cluster.uri(1, export)).is_err());
        cluster.json::<serde_json::Value>("status").unwrap()["stale_guests"].get(0).cloned()
    });
    assert_eq!(named, json!({"volume": "disk", "gateway": "gateway-1", "reason": "ended"}));
}
