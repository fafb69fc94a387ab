//! A client that has gone leaves writes behind, and none of them lands on its successor's.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::thread;

use ballast_verify::cluster::{Injector, Options};

use crate::raw::{self, Raw, header};
use crate::{MIB, eventually, noise, options, sh, start};

const NO_HOLE: u16 = 1 << 1;

/// Makes the kernel send slowly, as a congested network would, even after the socket is closed.
pub fn slow_down(socket: &TcpStream) {
    let bytes_per_second: u32 = 128 << 10;
    let (option, value) = (libc::SO_MAX_PACING_RATE, (&raw const bytes_per_second).cast());
    // SAFETY: `value` points to the four bytes that the call is told of.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_SOCKET, option, value, 4) };
    assert_eq!(result, 0);
}

/// Closes the socket as its owner's death would. The result waits until the gateway has closed
/// its end too.
pub fn kill(socket: TcpStream) -> impl FnOnce() {
    let ports = [socket.peer_addr(), socket.local_addr()];
    let [gateway, client] = ports.map(|address| format!(":{:04X}", address.unwrap().port()));
    let is_held = move |line: &str| {
        let fields: Vec<_> = line.split_whitespace().collect();
        fields[1].ends_with(&gateway) && fields[2].ends_with(&client) && fields[9] != "0"
    };
    move || {
        eventually("the gateway to close the old connection", || {
            let sockets = std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
            (!sockets.lines().any(&is_held)).then_some(())
        })
    }
}

#[test]
fn a_write_that_is_still_in_a_dead_clients_kernel_never_lands_on_its_successors() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut old = Raw::open(&uri).unwrap();
    assert_eq!(old.write(0, &noise(1, 8 * MIB)), 0);
    slow_down(&old.0);
    old.send(&[header(raw::WRITE, 0, 0, 512 << 10), noise(2, 512 << 10)].concat());
    let wait_until_closed = kill(old.0);

    let mut new = Raw::open(&uri).unwrap();
    assert_eq!(new.write(0, b"new"), 0);
    wait_until_closed();
    new.assert_holds(0, b"new");
}

#[test]
fn a_dead_clients_zeroing_does_not_go_on_over_its_successors_write() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    let mut old = Raw::open(&uri).unwrap();
    assert_eq!(old.write(32 * MIB, &noise(1, 8 * MIB)), 0);
    disks("stall");
    // The zeroes are written a part at a time, and the write behind them holds back the hang-up.
    old.send(&header(raw::WRITE_ZEROES, NO_HOLE, 0, 12 << 20));
    assert_eq!(old.ask(raw::READ, 0, 0, 0), 0);
    slow_down(&old.0);
    old.send(&[header(raw::WRITE, 0, 32 * MIB, 512 << 10), noise(2, 512 << 10)].concat());
    let wait_until_closed = kill(old.0);

    let mut new = Raw::open(&uri).unwrap();
    new.send(&[&header(raw::WRITE, 0, 11 * MIB, 3), &b"new"[..]].concat());
    disks("heal");
    assert_eq!(new.reply(), 0);
    wait_until_closed();
    new.assert_holds(11 * MIB, b"new");
}

#[test]
fn live_connections_go_on_writing_while_others_come_and_go() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut idle = Raw::open(&uri).unwrap();
    let mut busy = Raw::open(&uri).unwrap();
    thread::scope(|scope| {
        let simple = scope.spawn(move || {
            for seed in 0..300 {
                assert_eq!(busy.write(0, &noise(seed, 4096)), 0);
                busy.assert_holds(0, &noise(seed, 4096));
            }
        });
        let structured = scope.spawn(|| {
            let steps = "-c 'write -P 7 1M 4k' -c 'write -z 4M 9M' -c 'read -P 7 1M 4k' ";
            sh(&cluster, &format!("qemu-io -f raw {} {uri}", steps.repeat(5)))
        });
        while !(simple.is_finished() && structured.is_finished()) {
            assert_eq!(Raw::open(&uri).unwrap().write(8192, b"brief"), 0);
        }
    });
    assert_eq!(idle.write(0, b"idle"), 0);
    idle.assert_holds(0, b"idle");
}

#[test]
fn an_older_connection_that_is_stalled_holds_no_newcomer_for_ever() {
    let cluster = start();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut half_sent = Raw::open(&uri).unwrap();
    half_sent.send(&[&header(raw::WRITE, 0, 0, 4), &b"ha"[..]].concat());
    // This one reads no replies, so nothing that is sent to it is acknowledged.
    let mut deaf = Raw::open(&uri).unwrap();
    deaf.send(&header(raw::READ, 0, 0, 1 << 20));
    assert_eq!(deaf.reply(), 0);
    for word in [b"one", b"two", b"six"] {
        let mut new = Raw::open(&uri).unwrap();
        assert_eq!(new.write(0, word), 0);
        new.assert_holds(0, word);
        let _ = deaf.0.write_all(&[&header(raw::WRITE, 0, 4096, 4), &b"deaf"[..]].concat());
    }
    half_sent.send(b"lf");
    assert_eq!(half_sent.reply(), 0);
    half_sent.assert_holds(0, b"half");
}
