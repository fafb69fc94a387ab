//! QEMU 7.2 gives up easily. Its guest on vhost-user-blk must go on after a gateway's restart,
//! even one that has ended its keeper too.

use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Injector, Options};
use ballast_vhost::front_end::{FrontEnd, request};
use ballast_wire::control::AttachError;
use rustix::net::{RecvFlags, recv};
use rustix::process::Signal;

use crate::keeper::kill_keepers;
use crate::machine::{AWAIT_REQUEST, Machine, runs_after};
use crate::qemu::vhost_device;
use crate::raw::Raw;
use crate::vhost::export;
use crate::{MIB, eventually, options};

pub const READ: &str = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct";

pub fn boot() -> (Cluster, Machine) {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let machine = Machine::boot(&cluster, &vhost_device(&export(&cluster, 64 * MIB)));
    (cluster, machine)
}

pub fn await_log(cluster: &Cluster, words: &str) {
    eventually(words, || cluster.log("gateway-0").contains(words).then_some(()));
}

/// Returns once the volume is open again.
pub fn restart_while_paused(cluster: &Cluster, meanwhile: fn(&Cluster)) {
    assert!(!runs_after(cluster, "first", "stop"));
    cluster.terminate("gateway-0").unwrap();
    meanwhile(cluster);
    cluster.restart("gateway-0").unwrap();
    let is_open = || cluster.run("volume info disk").unwrap().contains("gateway-0");
    eventually("the volume", || is_open().then_some(()));
    assert!(runs_after(cluster, "first", "cont"));
}

#[test]
fn a_guest_whose_volume_is_busy_when_it_reconnects_goes_on_once_it_is_free() {
    let (cluster, mut machine) = boot();
    cluster.terminate("gateway-0").unwrap();
    kill_keepers(&cluster);
    let tool = eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    cluster.restart("gateway-0").unwrap();
    await_log(&cluster, "the volume is open on gateway-1");
    machine.run("echo the rest of the machine goes on");
    drop(tool);
    machine.run(READ);
}

#[test]
fn a_gateway_that_is_stopping_accepts_no_guest() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let path = export(&cluster, 64 * MIB);
    let (guest, socket) = (FrontEnd::default(), UnixStream::connect(&path).unwrap());
    guest.introduce(&socket);
    // A write that cannot finish makes the stop last. The answer to the flush shows that it was taken.
    cluster.names("node").iter().for_each(|node| cluster.disk_fault(node, "stall").unwrap());
    for (head, kind) in [(0, request::WRITE), (3, request::FLUSH)] {
        guest.prepare(head, kind, 0, 0x1000, 4096);
        guest.offer(head);
    }
    eventually("the flush", || guest.status(3));
    cluster.signal("gateway-0", Signal::TERM).unwrap();
    await_log(&cluster, "stopping");
    assert!(UnixStream::connect(&path).is_err());
}

#[test]
fn a_guest_that_is_paused_while_its_gateway_restarts_goes_on() {
    let (cluster, mut machine) = boot();
    restart_while_paused(&cluster, kill_keepers);
    machine.run(READ);
    await_log(&cluster, "no handshake");
}

/// QEMU 7.2 watches its socket no more once that has closed while the device was stopped.
#[test]
#[should_panic = "known issue keeper-2"]
fn such_a_guest_needs_no_help_when_its_keeper_is_killed_again() {
    let (cluster, mut machine) = boot();
    restart_while_paused(&cluster, kill_keepers);
    machine.run(READ);
    cluster.kill("gateway-0").unwrap();
    kill_keepers(&cluster);
    cluster.restart("gateway-0").unwrap();
    let went_on = machine.succeeds(&format!("({READ}; touch /read) & sleep 10; [ -e /read ]"));

    eventually("the gateway", || cluster.run("vhost list").ok());
    assert!(runs_after(&cluster, "first", "stop\ncont"));
    machine.run(&format!("wait; {READ}"));
    assert!(went_on, "known issue keeper-2: the disk hung until the guest was paused and resumed");
}

/// Stops the gateway, and has a guest write meanwhile. Returns it, and the path of its socket.
fn write_while_down(cluster: &Cluster) -> (FrontEnd, String) {
    let (guest, path) = (FrontEnd::default(), export(cluster, 64 * MIB));
    cluster.terminate("gateway-0").unwrap();
    guest.write(0x1000, b"old");
    guest.prepare(0, request::WRITE, 0, 0x1000, 4096);
    guest.offer(0);
    (guest, path)
}

fn reconnect(cluster: &Cluster, guest: &FrontEnd, path: &str) -> UnixStream {
    cluster.restart("gateway-0").unwrap();
    let socket = eventually("the socket", || UnixStream::connect(path).ok());
    guest.introduce(&socket);
    socket
}

/// It may be the source of a migration that has ended, whose target has done the write already.
#[test]
fn a_guest_whose_volume_has_been_elsewhere_repeats_no_write_until_it_shows_that_it_runs() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let (guest, path) = write_while_down(&cluster);
    let open = || eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    let mut target = open();
    assert_eq!(target.write(0, b"new"), 0);
    let _socket = reconnect(&cluster, &guest, &path);
    await_log(&cluster, "the volume is open on gateway-1");
    drop(target);
    thread::sleep(Duration::from_secs(3));
    assert_eq!(guest.status(0), None);
    open().assert_holds(0, b"new");

    guest.prepare(3, request::READ, 0, 0x2000, 4096);
    guest.offer(3);
    assert_eq!(eventually("the write", || guest.status(0)), 0);
}

#[test]
fn under_qemu_a_pause_shows_that() {
    let (cluster, mut machine) = boot();
    cluster.terminate("gateway-0").unwrap();
    kill_keepers(&cluster);
    let write = "dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct";
    machine.run(&format!("{write} & {AWAIT_REQUEST}"));
    let tool = eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    cluster.restart("gateway-0").unwrap();
    await_log(&cluster, "pause and resume it");
    drop(tool);
    assert!(runs_after(&cluster, "first", "stop\ncont"));
    machine.run("wait $!");
}

#[test]
fn a_guest_whose_volume_is_gone_does_not_wait_for_another_of_that_name() {
    let cluster = options().start().unwrap();
    let (guest, path) = write_while_down(&cluster);
    cluster.run("volume delete disk --yes").unwrap();
    let socket = reconnect(&cluster, &guest, &path);
    await_log(&cluster, &AttachError::Unknown.to_string());
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let has_closed = || recv(&socket, &mut [0], RecvFlags::DONTWAIT).is_ok();
    eventually("an end", || (has_closed() || guest.status(0).is_some()).then_some(()));
    Raw::open(&uri).unwrap().assert_holds(0, &[0; 3]);
}
