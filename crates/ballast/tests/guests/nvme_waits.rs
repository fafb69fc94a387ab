//! A host that has given up on a command gets its next controller only once that command would be
//! answered. Each controller before then would cost it one of Linux's five retries.

use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Options};

use crate::initiator::{Entry, Host, Queue, READ};
use crate::nvme::{HOST, export};
use crate::raw::{DISCONNECT, Raw, header};
use crate::reload::reload;
use crate::{LIMIT, MIB, eventually, options, path_of};

/// Longer than a command must have waited to count as timed out.
const TIMEOUT: Duration = Duration::from_secs(3);
const FLUSH: u8 = 0x00;
const WRITE_ZEROES: u8 = 0x08;

/// Returns once the gateway has taken what has been submitted.
fn sync(queue: &mut Queue) {
    queue.ask(Entry::new(FLUSH, 0).numbered(99), &[]).unwrap();
}

#[test]
fn a_host_whose_write_waited_for_a_migrations_source_is_held_until_that_has_gone() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("disk", MIB).unwrap();
    let attach = |words: &str| cluster.run(&format!("volume attach disk {words}")).unwrap();
    let mut source = Raw::open(&cluster.uri(1, attach("--holder source").trim())).unwrap();
    assert_eq!(source.write(0, b"source"), 0);
    let name = attach(&format!("--holder {HOST} --migrating"));
    let host = Host::new(&path_of(&cluster, "gateway-0", "nvme"), HOST, name.trim());
    let (admin, mut queue) = host.open().unwrap();
    queue.submit(Entry::io(WRITE_ZEROES, 0, 4096), &[]);
    sync(&mut queue);
    thread::sleep(TIMEOUT);
    drop((queue, admin));

    let held = thread::spawn(move || eventually("a controller", || host.open().ok()));
    thread::sleep(TIMEOUT);
    assert!(!held.is_finished(), "the host was let in, and would time out again");
    source.assert_holds(0, b"source");
    cluster.run(&format!("volume attach disk --holder {HOST} --force")).unwrap();
    let (_admin, mut queue) = held.join().unwrap();
    assert!(queue.ask(Entry::io(READ, 0, 512), &[]).unwrap().starts_with(b"source"));
    queue.ask(Entry::io(WRITE_ZEROES, 0, 4096), &[]).unwrap();
}

fn read(id: u16) -> Entry {
    Entry::io(READ, 0, 1 << 20).numbered(id)
}

/// Returns a host whose reads have been counted after a reload, and are yet to be paid for.
fn leave_a_backlog() -> (Cluster, Host) {
    let cluster = Options { nodes: 3, ..options() }.start().unwrap();
    let host = export(&cluster, 64 * MIB);
    cluster.run("volume limit disk --bandwidth 4K --burst 1s").unwrap();
    let (admin, mut queue) = host.open().unwrap();
    (0..4).for_each(|id| queue.submit(read(id), &[]));
    queue.completion().unwrap().1.unwrap();
    drop((queue, admin));
    // Opening the volume has the gateway close the queue that has hung up.
    drop(Raw::open(&cluster.uri(0, "disk")).unwrap());

    // Its next controller counts what it sends again, and ends.
    reload(&cluster);
    let (mut admin, mut queue) = host.open().unwrap();
    (1..8).for_each(|id| queue.submit(read(id), &[]));
    queue.flush().unwrap();
    admin.socket.set_read_timeout(Some(LIMIT / 4)).unwrap();
    assert_eq!(admin.receive().unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    drop((queue, admin));
    drop(Raw::open(&cluster.uri(0, "disk")).unwrap());
    (cluster, host)
}

fn is_saved_up_for_after(end: fn(&Cluster, &str) -> ballast_verify::cluster::Result<()>) {
    let (cluster, host) = leave_a_backlog();
    end(&cluster, "gateway-0").and_then(|()| cluster.restart("gateway-0")).unwrap();
    eventually("the gateway", || cluster.run("vhost list").ok());
    cluster.run("volume limit disk --bandwidth 8M").unwrap();
    let (_admin, mut queue) = host.open().unwrap();
    // What it has saved up owes nothing to the limit, which would now take many minutes.
    cluster.run("volume limit disk --bandwidth 4K").unwrap();
    (1..5).for_each(|id| drop(queue.ask(read(id), &[]).unwrap()));
}

#[test]
fn what_a_host_left_waiting_for_its_limits_is_saved_up_for_after_a_reload_and_a_restart() {
    is_saved_up_for_after(Cluster::terminate);
}

#[test]
fn and_after_a_crash() {
    is_saved_up_for_after(Cluster::kill);
}

#[test]
fn a_reload_answers_a_host_that_it_was_holding() {
    let (cluster, host) = leave_a_backlog();
    let held = thread::spawn(move || host.open().is_err());
    thread::sleep(TIMEOUT);
    assert!(!held.is_finished());
    reload(&cluster);
    assert!(held.join().expect("its socket was closed with no answer"));
}

#[test]
fn a_target_that_has_timed_out_behind_a_frozen_source_needs_no_operator_once_that_has_closed() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.create_volume("disk", MIB).unwrap();
    let attach = |words: &str| cluster.run(&format!("volume attach disk {words}")).unwrap();
    let mut source = Raw::open(&cluster.uri(1, attach("--holder source").trim())).unwrap();
    assert_eq!(source.write(0, b"source"), 0);
    let name = attach(&format!("--holder {HOST} --migrating"));
    let host = Host::new(&path_of(&cluster, "gateway-0", "nvme"), HOST, name.trim());
    let (admin, mut queue) = host.open().unwrap();
    cluster.pause("gateway-1").unwrap();
    queue.submit(Entry::io(crate::initiator::WRITE, 0, 4096), &[1; 4096]);
    sync(&mut queue);
    thread::sleep(TIMEOUT);
    drop((queue, admin));
    cluster.resume("gateway-1").unwrap();
    source.send(&header(DISCONNECT, 0, 0, 0));
    let (_admin, mut queue) = eventually("a controller", || host.open().ok());
    crate::nvme::write(&mut queue, 0, &[1; 4096]).unwrap();
}
