//! A client that has gone leaves writes behind, and none of them lands on its successor's.

use std::io::Write;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::thread;

use ballast_verify::cluster::{Injector, Options};

use crate::initiator::{Entry, Host, Queue, READ, WRITE};
use crate::raw::{self, NO_HOLE, Raw, header};
use crate::reload::{configure, reload};
use crate::{MIB, eventually, noise, nvme, options, sh, start};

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

#[test]
fn a_dead_nvme_hosts_write_never_lands_on_that_of_a_successor_of_another_name() {
    let cluster = start();
    let dead = nvme::export(&cluster, 64 * MIB);
    let other = Host { nqn: "nqn.2027-01.test:other".into(), ..dead.clone() };
    cluster.run(&format!("nvme allow disk {}", other.nqn)).unwrap();
    for is_nbd in [true, false] {
        // The end of its admin queue is lost on the way.
        let (_admin, mut old) = dead.open().unwrap();
        nvme::write(&mut old, 0, &noise(1, MIB)).unwrap();
        slow_down(&old.socket);
        // The second write keeps the hang-up from the first.
        old.submit(Entry::io(WRITE, 0, 256 << 10), &noise(2, 256 << 10));
        old.submit(Entry::io(WRITE, MIB, 256 << 10), &noise(2, 256 << 10));
        old.flush().unwrap();
        let wait_until_closed = kill(old.socket);
        match is_nbd {
            true => assert_eq!(Raw::open(&cluster.uri(0, "disk")).unwrap().write(0, &[3; 512]), 0),
            false => nvme::write(&mut other.open().unwrap().1, 0, &[3; 512]).unwrap(),
        }
        wait_until_closed();
        Raw::open(&cluster.uri(0, "disk")).unwrap().assert_holds(0, &[3; 512]);
    }
}

#[test]
fn a_live_nvme_host_goes_on_writing_while_others_come_and_go_on_any_gateway() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    let host = Host { has_digests: true, ..nvme::export(&cluster, 64 * MIB) };
    cluster.run("volume share disk").unwrap();
    let (_admin, mut queue) = host.open().unwrap();
    let mut nbd = Raw::open(&cluster.uri(0, "disk")).unwrap();
    thread::scope(|scope| {
        let busy = scope.spawn(move || {
            for seed in 0..300 {
                // A read's answer does not begin as a write's does.
                queue.submit(Entry::io(READ, MIB, 4096).numbered(1), &[]);
                queue.submit(Entry::io(WRITE, 0, 4096).numbered(2), &noise(seed, 4096));
                queue.submit(Entry::io(READ, MIB, 4096).numbered(3), &[]);
                (0..3).for_each(|_| assert!(queue.completion().unwrap().1.is_ok()));
                nvme::assert_holds(&mut queue, 0, &noise(seed, 4096));
                nvme::write(&mut queue, 0, &[0; 512]).unwrap();
                assert_eq!(nbd.write(4096, b"live"), 0);
            }
        });
        for gateway in (0..2).cycle().take_while(|_| !busy.is_finished()) {
            assert_eq!(Raw::open(&cluster.uri(gateway, "disk")).unwrap().write(8192, b"brief"), 0);
        }
    });
}

#[test]
fn on_a_shared_volume_a_dead_clients_write_never_lands_on_its_successors_elsewhere() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create disk --size 64M --shared").unwrap();
    let mut old = Raw::open(&cluster.uri(0, "disk")).unwrap();
    assert_eq!(old.write(0, &noise(1, 8 * MIB)), 0);
    slow_down(&old.0);
    old.send(&[header(raw::WRITE, 0, 0, 512 << 10), noise(2, 512 << 10)].concat());
    let wait_until_closed = kill(old.0);

    let mut new = Raw::open(&cluster.uri(1, "disk")).unwrap();
    assert_eq!(new.write(0, b"new"), 0);
    wait_until_closed();
    new.assert_holds(0, b"new");
}

#[test]
fn behind_a_proxy_only_the_newest_client_writes() {
    let cluster = start();
    let (host, uri) = (nvme::export(&cluster, 64 * MIB), cluster.uri(0, "disk"));
    configure(&cluster, "behind-proxy = true");
    reload(&cluster);
    sh(&cluster, &format!("nbdinfo {uri} | grep 'can_multi_conn: false'"));
    // The old connections stay open and acknowledge everything, as a proxy's would.
    let mut oldest = Raw::open(&uri).unwrap();
    let (_admin, mut old) = host.open().unwrap();
    let mut second_queue = host.connect(2).unwrap();
    nvme::write(&mut second_queue, 0, &[1; 512]).unwrap();
    nvme::write(&mut old, 0, &[1; 512]).unwrap();
    let mut new = Raw::open(&uri).unwrap();
    reload(&cluster);
    assert_eq!(new.write(0, b"new"), 0);

    oldest.assert_holds(0, b"new");
    oldest.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
    old.submit(Entry::io(WRITE, 0, 512), &[2; 512]);
    assert!(old.completion().is_err() && oldest.receive(16).is_err());
    new.assert_holds(0, b"new");
}

/// Asks for an event, and returns once the controller has that request.
fn await_event(admin: &mut Queue) {
    admin.submit(Entry::new(0x0c, 0).numbered(7), &[]);
    admin.ask(Entry::new(0x18, 0), &[]).unwrap();
}

#[test]
fn a_proxy_that_nobody_has_declared_lands_no_dead_nvme_hosts_write_on_its_successors() {
    let cluster = start();
    let (host, uri) = (nvme::export(&cluster, 64 * MIB), cluster.uri(0, "disk"));
    // These are the proxy's ends. They acknowledge everything, and pass on what the host left behind.
    let (mut admin, mut proxy) = host.open().unwrap();
    await_event(&mut admin);
    reload(&cluster);
    let mut new = Raw::open(&uri).unwrap();
    assert_eq!(new.write(0, b"new"), 0);
    proxy.submit(Entry::io(WRITE, 0, 512), &[2; 512]);
    admin.submit(Entry::new(0x18, 0), &[]);
    admin.flush().unwrap();
    assert!(proxy.completion().is_err());
    new.assert_holds(0, b"new");
}

/// Linux chooses its events before any I/O, but asks for the first one in the background.
#[test]
fn nor_if_the_proxy_holds_the_hosts_first_request_for_an_event() {
    let cluster = start();
    let (host, uri) = (nvme::export(&cluster, 64 * MIB), cluster.uri(0, "disk"));
    let (mut admin, mut proxy) = host.open().unwrap();
    admin.ask(Entry::new(0x09, 0).with(40, &[0x0b]).with(45, &[1]), &[]).unwrap();
    let mut new = Raw::open(&uri).unwrap();
    assert_eq!(new.write(0, b"new"), 0);
    proxy.submit(Entry::io(WRITE, 0, 512), &[2; 512]);
    assert!(proxy.completion().is_err(), "the dead host's write was done");
    new.assert_holds(0, b"new");
}

#[test]
fn an_nvme_host_that_answers_an_event_goes_on_writing_even_behind_a_declared_proxy() {
    let cluster = start();
    let (host, uri) = (nvme::export(&cluster, 64 * MIB), cluster.uri(0, "disk"));
    configure(&cluster, "behind-proxy = true");
    reload(&cluster);
    let (mut admin, mut queue) = host.open().unwrap();
    await_event(&mut admin);
    for word in [b"one", b"two"] {
        let mut other = Raw::open(&uri).unwrap();
        assert_eq!(other.write(0, word), 0);
        queue.submit(Entry::io(WRITE, 0, 512), &[2; 512]);
        queue.flush().unwrap();
        assert_eq!(admin.completion().unwrap().0, 7);
        // An answer to an earlier event has proved nothing about this one.
        other.assert_holds(0, word);
        await_event(&mut admin);
        queue.completion().unwrap().1.unwrap();
        other.assert_holds(0, &[2; 512]);
    }
}

#[test]
fn a_local_client_with_two_connections_overwrites_through_the_first_what_it_wrote_through_the_second()
 {
    let cluster = start();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut first = Raw::open(&uri).unwrap();
    let mut second = Raw::open(&uri).unwrap();
    assert_eq!(second.write(0, b"new"), 0);
    assert_eq!(first.write(0, b"old"), 0);
    second.assert_holds(0, b"old");
}

/// The same bytes from another machine may be a proxy's, whose client has died.
#[test]
fn a_proxy_that_nobody_has_declared_lands_no_dead_clients_write_on_its_successors() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let successors = [Raw::open_from_afar as fn(&str) -> _, Raw::open];
    let cases = successors.into_iter().flat_map(|open| [(open, false), (open, true)]);
    for (number, (open, is_reloaded)) in cases.enumerate() {
        let uri = cluster.create_volume(&format!("disk{number}"), 64 * MIB).unwrap();
        // This is the proxy's end. It has yet to pass on the last write of a client that has died.
        let mut proxy = Raw::open_from_afar(&uri).unwrap();
        let mut new = open(&uri).unwrap();
        assert_eq!(new.write(0, b"new"), 0);
        if is_reloaded {
            reload(&cluster);
        }
        _ = proxy.0.write_all(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
        let is_closed = proxy.receive(16).is_err();
        new.assert_holds(0, b"new");
        assert!(is_closed);
    }
}

/// A live sharer's write looks the same, so neither is taken.
#[test]
fn nor_on_that_of_a_successor_on_another_gateway() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    let mut proxy = Raw::open_from_afar(&cluster.uri(0, "disk")).unwrap();
    assert_eq!(Raw::open(&cluster.uri(1, "disk")).unwrap().write(0, b"new"), 0);
    proxy.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
    assert_eq!(proxy.reply(), raw::EPERM);
    proxy.assert_holds(0, b"new");
}

/// This is what the setting gives up.
#[test]
#[should_panic = "known issue X48"]
fn even_under_trust_bare_names() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    cluster.trust_bare_names().unwrap();
    cluster.run("volume create disk --size 1M --shared").unwrap();
    let mut proxy = Raw::open_from_afar(&cluster.uri(0, "disk")).unwrap();
    assert_eq!(Raw::open(&cluster.uri(1, "disk")).unwrap().write(0, b"new"), 0);
    proxy.send(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
    let is_refused = proxy.receive(16).is_err();
    if !is_refused {
        proxy.assert_holds(0, b"old");
    }
    assert!(is_refused, "known issue X48: the late write has landed");
}

#[test]
fn nor_one_that_is_still_under_way_when_the_successors_arrives() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    for is_same_machine in [true, false] {
        let open = if is_same_machine { Raw::open_from_afar } else { Raw::open };
        let (mut proxy, mut new) = (Raw::open_from_afar(&uri).unwrap(), open(&uri).unwrap());
        assert_eq!(proxy.write(32 * MIB, b"the probe is over"), 0);
        // The zeroes are written a part at a time, and the last part comes long after the first.
        proxy.send(&header(raw::WRITE_ZEROES, NO_HOLE, 0, 24 << 20));
        assert_eq!(proxy.ask(raw::READ, 0, 0, 0), 0);
        assert_eq!(new.write(23 * MIB, b"new"), 0);
        if is_same_machine {
            assert_eq!(proxy.reply(), 0);
        } else {
            proxy.assert_closed();
            // A snapshot waits for the writes that are under way.
            cluster.run("snapshot create disk@after").unwrap();
        }
        new.assert_holds(23 * MIB, b"new");
    }
}

#[test]
fn connections_from_afar_that_write_their_own_parts_stay_open_and_are_not_offered_multi_conn() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    sh(&cluster, &format!("nbdinfo {uri} | grep 'can_multi_conn: true'"));
    drop(Raw::open_from_afar(&uri));
    configure(&cluster, &format!("nbd = '{}:10809'\nnbd-insecure = true", raw::AFAR));
    reload(&cluster);
    let uri = format!("nbd://{}/disk", raw::AFAR);
    sh(&cluster, &format!("nbdinfo {uri} | grep 'can_multi_conn: false'"));
    let jobs = "--numjobs=4 --size=16M --offset_increment=16M --iodepth=8 --verify=crc32c";
    sh(&cluster, &format!("fio --name=a --ioengine=nbd --uri={uri} --rw=randwrite {jobs}"));
    sh(&cluster, &format!("head -c 32M /dev/urandom >data && nbdcopy data {uri}"));
    sh(&cluster, &format!("nbdcopy {uri} - | cmp -n 32M - data"));
}

#[test]
fn a_first_write_closes_the_older_connections_of_its_token_and_a_look_does_not() {
    for is_proxied in [false, true] {
        let cluster = start();
        cluster.create_volume("disk", 64 * MIB).unwrap();
        configure(&cluster, &format!("behind-proxy = {is_proxied}"));
        let attached: serde_json::Value = cluster.json("volume attach disk --holder vm").unwrap();
        let uri = cluster.uri(0, attached["export"].as_str().unwrap());
        let mut old = Raw::open(&uri).unwrap();
        reload(&cluster);
        sh(&cluster, &format!("nbdinfo {uri} | grep 'can_multi_conn: false'"));
        let mut new = Raw::open(&uri).unwrap();
        assert_eq!(old.write(0, b"old"), 0);
        // It has no right to write, and so succeeds nobody.
        assert_ne!(Raw::open(&cluster.uri(0, "disk")).unwrap().write(MIB, b"bare"), 0);
        reload(&cluster);
        old.assert_holds(0, b"old");
        assert_eq!(new.write(MIB, b"new"), 0);
        old.assert_closed();
    }
}

#[test]
fn a_tunnel_on_loopback_lands_no_dead_clients_write_on_that_of_a_successor_from_elsewhere() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let config = crate::config_of(&cluster, "gateway-0");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, text.replace("nbd-insecure = false", "nbd-insecure = true")).unwrap();
    reload(&cluster);
    let from_afar = || assert_eq!(Raw::open_from_afar(&uri).unwrap().write(0, b"NNN"), 0);
    let write = format!("setpriv --reuid 65534 qemu-io -f raw -c 'write -P 78 0 4k' {uri}");
    let as_another_user = || _ = sh(&cluster, &write);
    let successors: [(&dyn Fn(), bool); 2] = [(&as_another_user, true), (&from_afar, false)];
    let has_one_user = sh(&cluster, "setpriv --reuid 65534 true || echo no").contains("no");
    for &(successor, is_on_this_machine) in &successors[usize::from(has_one_user)..] {
        let [mut first, mut second] = [(); 2].map(|()| Raw::open(&uri).unwrap());
        successor();
        if is_on_this_machine {
            // One program's connections still overwrite each other.
            assert_eq!((second.write(MIB, b"one"), first.write(MIB, b"two")), (0, 0));
        }
        for mut tunnel in [first, second] {
            _ = tunnel.0.write_all(&[&header(raw::WRITE, 0, 0, 3), &b"old"[..]].concat());
            assert!(tunnel.receive(16).is_err());
            reload(&cluster);
        }
        // The monitors may refuse this process by now, as a client that has been replaced.
        sh(&cluster, &format!("qemu-io -f raw -r -c 'read -P 78 0 3' {uri}"));
    }
}

#[test]
fn a_paused_client_never_writes_again_once_another_machine_has_even_with_no_monitor() {
    let cluster = start();
    cluster.trust_bare_names().unwrap();
    let uri = cluster.create_volume("disk", 64 * MIB).unwrap();
    let mut old = Raw::open_from_afar(&uri).unwrap();
    assert_eq!(old.write(4096, b"kept"), 0);
    let mut new = Raw::open_from("192.0.2.2", &uri).unwrap();
    new.assert_holds(4096, b"kept");
    assert_eq!(old.write(8192, b"a look closes nobody"), 0);

    let monitors = cluster.names("monitor");
    monitors.iter().for_each(|it| cluster.kill(it).unwrap());
    assert_eq!(new.write(0, b"new"), 0);
    _ = old.0.write_all(&[&header(raw::WRITE, 0, 4096, 4), &b"lost"[..]].concat());
    assert!(old.receive(16).is_err(), "the old client's write was answered");
    thread::scope(|scope| {
        let back = scope.spawn(|| Raw::open_from_afar(&uri));
        monitors.iter().for_each(|it| cluster.restart(it).unwrap());
        assert!(back.join().unwrap().is_err(), "the old client has reconnected");
    });
    new.assert_holds(4096, b"kept");

    // It stays out when the gateway has forgotten it, though its successor has written only once.
    eventually("the monitors", || Raw::open_from("192.0.2.2", &uri).ok());
    assert!(Raw::open_from_afar(&uri).is_err());
    cluster.restart("gateway-0").unwrap();
    eventually("the gateway", || cluster.run("vhost list").ok());
    assert!(Raw::open_from_afar(&uri).is_err());
    eventually("the volume", || Raw::open_from("192.0.2.2", &uri).ok()).assert_holds(0, b"new");
}
