//! What becomes of requests when a client or a gateway goes away.

use std::net::Shutdown;

use ballast_verify::cluster::{Injector, Options};

use crate::raw::{self, Raw, header};
use crate::{MIB, noise, options};

#[test]
fn a_write_left_unread_in_an_old_connection_never_lands_on_a_newer_one() {
    let cluster = Options { injector: Injector::BuiltIn, ..options() }.start().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut old = Raw::open(&uri).unwrap();
    let disks =
        |order| cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, order).unwrap());
    disks("stall");
    // The first write takes the whole of the connection's share, so the second is held back.
    old.send(&[header(raw::WRITE, 0, 32 * MIB, 32 << 20), noise(1, 32 * MIB)].concat());
    old.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
    old.0.shutdown(Shutdown::Write).unwrap();
    crate::eventually("the hang-up to arrive", || has_been_heard(&old).then_some(()));

    let mut new = Raw::open(&uri).unwrap();
    new.send(&[&header(raw::WRITE, 0, 0, 3), &b"new"[..]].concat());
    disks("heal");
    assert_eq!(new.reply(), 0);
    old.assert_closed();
    new.assert_holds(0, b"new");
}

/// Whether the far end has acknowledged all that was sent, and the end of the stream too.
fn has_been_heard(client: &Raw) -> bool {
    let (port, fin_wait_2) = (format!(":{:04X}", client.0.local_addr().unwrap().port()), "05");
    let sockets = std::fs::read_to_string("/proc/thread-self/net/tcp").unwrap();
    let mut sockets = sockets.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    sockets.any(|fields| fields[1].ends_with(&port) && fields[3] == fin_wait_2)
}

#[test]
fn a_gateway_that_is_told_to_stop_answers_what_it_has_and_lets_go_of_its_volumes() {
    let options = Options { gateways: 2, injector: Injector::BuiltIn, ..options() };
    let cluster = options.start().unwrap();
    let mut client = Raw::open(&cluster.create_volume("disk", 64 * MIB).unwrap()).unwrap();
    cluster.names("node").iter().for_each(|n| cluster.disk_fault(n, "slow 0 200 1").unwrap());
    // Once the empty read is answered, the write ahead of it has been taken.
    let requests = [&header(raw::WRITE, 0, 0, 4), &b"last"[..], &header(raw::READ, 0, 0, 0)];
    client.send(&requests.concat());
    assert_eq!(client.reply(), 0);
    cluster.terminate("gateway-0").unwrap();
    assert_eq!(client.reply(), 0);
    client.assert_closed();
    assert!(!cluster.log("gateway-0").contains("still attached"));
    Raw::open(&cluster.uri(1, "disk")).unwrap().assert_holds(0, b"last");
}
