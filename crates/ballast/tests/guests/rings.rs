//! A guest's rings pass from one vhost connection to another, with a write owed.

use std::fs;
use std::io::Read;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use ballast_verify::cluster::{Cluster, Injector, Options, has_namespaces};
use ballast_vhost::front_end::{AVAILABLE, FrontEnd, USED, message, request, tell};
use rustix::process::Signal;

use crate::keeper::{ask_for_size, await_keepers, signal_keepers};
use crate::needs;
use crate::raw::{READ, Raw};
use crate::restart::await_log;
use crate::takeover::pause;
use crate::vhost::export;
use crate::{MIB, eventually, options, path_of};

const DATA: u64 = 0x10000;

fn offer_write(guest: &FrontEnd, data: &[u8]) {
    guest.write(DATA, data);
    guest.prepare(0, request::WRITE, 0, DATA, 4096);
    guest.offer(0);
}

fn write(guest: &FrontEnd, data: &[u8]) {
    offer_write(guest, data);
    await_answers(guest);
}

fn await_answers(guest: &FrontEnd) {
    let is_answered = || guest.index(USED) == guest.index(AVAILABLE);
    eventually("the answers", || is_answered().then_some(()));
    assert_eq!(guest.status(0), Some(0));
}

/// Returns a guest that has written through the first gateway, its socket, and the path of that.
fn connect(cluster: &Cluster) -> (FrontEnd, UnixStream, String) {
    let (guest, path) = (FrontEnd::default(), export(cluster, MIB));
    let socket = UnixStream::connect(&path).unwrap();
    ask_for_size(&socket);
    guest.introduce(&socket);
    write(&guest, b"one");
    (guest, socket, path)
}

/// The target of a migration opens the volume long before its rings start. The source's gateway is only
/// paused, which stands for any delay of its datagrams.
#[test]
fn a_sources_late_write_does_not_land_on_that_of_a_target_which_was_already_open() {
    if !has_namespaces() {
        return needs::skip("it cuts links, which needs a network namespace");
    }
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let (guest, source, _) = connect(&cluster);
    cluster.run("volume share disk").unwrap();
    let there = path_of(&cluster, "gateway-1", "vhost");
    let path = cluster.run(&format!("vhost add disk --dir {there}")).unwrap();
    let target = UnixStream::connect(path.trim()).unwrap();
    ask_for_size(&target);

    cluster.cut(&["gateway-0"], &cluster.names("node")).unwrap();
    offer_write(&guest, b"old");
    thread::sleep(Duration::from_millis(100));
    pause(&cluster);
    drop(source);
    // The guest resets its disk, so that the rings do not even show what is owed.
    guest.write(AVAILABLE, &[0; 0x200]);
    guest.introduce(&target);
    write(&guest, b"new");
    cluster.heal_links().unwrap();
    cluster.resume("gateway-0").unwrap();
    thread::sleep(Duration::from_secs(3));
    guest.prepare(0, request::READ, 0, 0x2000, 4096);
    guest.offer(0);
    await_answers(&guest);
    assert_eq!(guest.read(0x2000, 3), b"new");
}

/// Its old keeper comes back too, sooner or later.
#[test]
fn a_front_end_that_reconnects_with_its_old_socket_open_is_answered_once() {
    for is_keeper_late in [false, true] {
        let cluster = options().start().unwrap();
        let (guest, _old, path) = connect(&cluster);
        if is_keeper_late {
            signal_keepers(&cluster, Signal::STOP);
        }
        cluster.restart("gateway-0").unwrap();
        if !is_keeper_late {
            write(&guest, b"two");
        }
        let new = eventually("the gateway", || UnixStream::connect(&path).ok());
        ask_for_size(&new);
        guest.introduce(&new);
        write(&guest, b"two");
        signal_keepers(&cluster, Signal::CONT);
        await_keepers(&cluster, 1);
        (0..50).for_each(|round| write(&guest, &[round]));
        ask_for_size(&new);
        Raw::open(&cluster.uri(0, "disk")).unwrap().assert_holds(0, &[49]);
    }
}

/// As when a gateway's container is made anew, with an empty directory.
#[test]
fn a_guest_that_may_have_left_is_not_believed_for_want_of_a_note() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let (guest, socket, path) = connect(&cluster);
    cluster.terminate("gateway-0").unwrap();
    drop(socket);
    offer_write(&guest, b"old");
    let open = || eventually("the volume", || Raw::open(&cluster.uri(1, "disk")).ok());
    assert_eq!(open().write(0, b"new"), 0);
    let is_closed = || !cluster.run("volume info disk").unwrap().contains("gateway-1");
    eventually("the target to close", || is_closed().then_some(()));

    fs::remove_file(Path::new(&path).with_extension("served")).unwrap();
    cluster.restart("gateway-0").unwrap();
    let socket = eventually("the gateway", || UnixStream::connect(&path).ok());
    guest.introduce(&socket);
    await_log(&cluster, "may have migrated");
    open().assert_holds(0, b"new");
}

/// A vhost guest on the first gateway, its socket, and a client of the same shared volume on the second.
fn share() -> (Cluster, FrontEnd, UnixStream, Raw) {
    let cluster =
        Options { gateways: 2, injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let (guest, socket, _) = connect(&cluster);
    cluster.run("volume share disk").unwrap();
    let other = Raw::open(&cluster.uri(1, "disk")).unwrap();
    (cluster, guest, socket, other)
}

/// Kills the first gateway while it owes `guest` a write that `other` has read, and replaced with "new".
fn crash_with_an_overwritten_write_owed(cluster: &Cluster, guest: &FrontEnd, other: &mut Raw) {
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    assert_eq!(other.write(0, b"two"), 0);
    disks("stall");
    offer_write(guest, b"old");
    thread::sleep(Duration::from_secs(1));
    pause(cluster);
    disks("heal");
    eventually("the write to take effect", || {
        assert_eq!(other.ask(READ, 0, 0, 3), 0);
        (other.receive(3).unwrap() == b"old").then_some(())
    });
    assert_eq!(other.write(0, b"new"), 0);
    cluster.kill("gateway-0").unwrap();
    assert_ne!(guest.index(USED), guest.index(AVAILABLE));
}

#[test]
fn an_owed_write_that_has_taken_effect_is_not_done_again_after_a_crash() {
    let (cluster, guest, _socket, mut other) = share();
    // The second time, the volume has layers.
    for round in 0..2 {
        crash_with_an_overwritten_write_owed(&cluster, &guest, &mut other);
        cluster.restart("gateway-0").unwrap();
        await_answers(&guest);
        other.assert_holds(0, b"new");
        cluster.run(&format!("snapshot create disk@{round}")).unwrap();
    }
}

#[test]
fn nor_if_the_cluster_has_ended_its_gateway_long_before_that_is_back() {
    let (cluster, guest, _socket, mut other) = share();
    crash_with_an_overwritten_write_owed(&cluster, &guest, &mut other);
    // A newcomer is served only once the silent gateway has been ended.
    let _newcomer = Raw::open(&cluster.uri(1, "disk")).unwrap();
    thread::sleep(Duration::from_secs(3));
    cluster.restart("gateway-0").unwrap();
    await_answers(&guest);
    other.assert_holds(0, b"new");
}

/// As when its container is made anew.
#[test]
fn nor_if_the_next_gateway_has_lost_the_last_ones_shared_memory() {
    let (cluster, guest, socket, mut other) = share();
    crash_with_an_overwritten_write_owed(&cluster, &guest, &mut other);
    let user = rustix::process::geteuid().as_raw();
    let own = cluster.dir().to_str().unwrap();
    let is_own = |path: &PathBuf| {
        path.to_string_lossy().contains("-owed-")
            && fs::read(path).is_ok_and(|it| String::from_utf8_lossy(&it).contains(own))
    };
    let files = fs::read_dir(format!("/dev/shm/ballast-{user}")).unwrap().flatten();
    assert_eq!(files.map(|it| it.path()).filter(is_own).flat_map(fs::remove_file).count(), 1);
    cluster.restart("gateway-0").unwrap();
    await_answers(&guest);
    other.assert_holds(0, b"new");

    drop(socket);
    let sockets = || fs::read_dir(path_of(&cluster, "gateway-0", "vhost")).unwrap().flatten();
    let is_ledger = |it: fs::DirEntry| it.file_name().to_string_lossy().starts_with("owed");
    eventually("the ledger to go", || (!sockets().any(is_ledger)).then_some(()));
}

#[test]
fn nor_if_its_guest_migrates_while_its_gateway_is_dead() {
    let (cluster, guest, source, mut other) = share();
    crash_with_an_overwritten_write_owed(&cluster, &guest, &mut other);
    let there = path_of(&cluster, "gateway-1", "vhost");
    let path = cluster.run(&format!("vhost add disk --dir {there}")).unwrap();
    let target = UnixStream::connect(path.trim()).unwrap();
    ask_for_size(&target);
    assert_ring_does_not_stop(&source);
    cluster.restart("gateway-0").unwrap();
    source.set_read_timeout(Some(crate::LIMIT)).unwrap();
    (&source).read_exact(&mut [0; 20]).unwrap();
    drop(source);
    guest.introduce(&target);
    await_answers(&guest);
    other.assert_holds(0, b"new");
}

/// QEMU asks this at the end of a migration, and hands its guest over only when it has the answer.
fn assert_ring_does_not_stop(mut socket: &UnixStream) {
    tell(socket, message::SET_VRING_ENABLE, &[0; 8], None);
    tell(socket, message::GET_VRING_BASE, &[0; 8], None);
    socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert!(socket.read_exact(&mut [0; 20]).is_err(), "the ring has stopped with a write in doubt");
}

#[test]
fn a_keeper_that_holds_a_migration_ends_with_its_front_end() {
    let (cluster, guest, source, mut other) = share();
    crash_with_an_overwritten_write_owed(&cluster, &guest, &mut other);
    assert_ring_does_not_stop(&source);
    drop(source);
    await_keepers(&cluster, 0);
}

#[test]
fn an_owed_write_that_was_sent_and_never_arrived_is_done_after_a_crash() {
    if !has_namespaces() {
        return needs::skip("it cuts links, which needs a network namespace");
    }
    let cluster = options().start().unwrap();
    let (guest, _socket, _) = connect(&cluster);
    cluster.cut(&["gateway-0"], &cluster.names("node")).unwrap();
    offer_write(&guest, b"new");
    for _crash in 0..2 {
        thread::sleep(Duration::from_secs(1));
        cluster.restart("gateway-0").unwrap();
    }
    cluster.heal_links().unwrap();
    await_answers(&guest);
    Raw::open(&cluster.uri(0, "disk")).unwrap().assert_holds(0, b"new");
}
