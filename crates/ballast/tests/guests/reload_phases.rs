//! A reload waits for those who are coming in, and serves a volume only when all its guests are back.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::time::Duration;
use std::{fs, thread};

use ballast_verify::cluster::{Cluster, Options};
use bytes::{Buf, BufMut};

use crate::raw::{self, Raw, header};
use crate::reload::{begin_reload_with, between_programs, configure, install_slow_program, reload};
use crate::{MIB, eventually, options, path_of, start};

fn attach(cluster: &Cluster, volume: &str) -> String {
    cluster.create_volume(volume, MIB).unwrap();
    cluster.uri(0, cluster.run(&format!("volume attach {volume} --holder vm")).unwrap().trim())
}

fn write_of(data: &[u8; 3]) -> Vec<u8> {
    [&header(raw::WRITE, 0, 0, 3), &data[..]].concat()
}

#[test]
fn a_successors_first_write_that_waits_out_a_reload_still_closes_the_older_connections() {
    let cluster = start();
    configure(&cluster, "lanes = 3");
    install_slow_program(&cluster);
    let uris = Vec::from_iter((0..8).map(|number| attach(&cluster, &format!("disk{number}"))));
    let open_all = || Vec::from_iter(uris.iter().map(|uri| Raw::open(uri).unwrap()));
    for _ in 0..10 {
        let older = Vec::from_iter((0..4).flat_map(|_| open_all()));
        let mut successors = open_all();
        between_programs(&cluster, || {
            successors.iter_mut().for_each(|it| it.send(&write_of(b"new")))
        });
        successors.iter_mut().for_each(|it| assert_eq!(it.reply(), 0));
        for mut tunnel in older {
            _ = tunnel.0.write_all(&write_of(b"old")).and_then(|()| tunnel.receive(16));
        }
        successors.iter_mut().for_each(|it| it.assert_holds(0, b"new"));
    }
}

#[test]
fn readers_beside_an_attachment_may_stay_or_leave_in_a_reload_and_bar_nobody() {
    let cluster = start();
    install_slow_program(&cluster);
    let mut guest = Raw::open(&attach(&cluster, "disk")).unwrap();
    let open = || Raw::open_from_afar(&cluster.uri(0, "disk")).unwrap();
    let mut staying = open();
    for _ in 0..10 {
        let mut leaving = open();
        between_programs(&cluster, || {
            guest.send(&write_of(b"new"));
            leaving.send(&header(raw::DISCONNECT, 0, 0, 0));
            drop(leaving);
        });
        assert_eq!(guest.reply(), 0);
        staying.assert_holds(0, b"new");
    }
    open().assert_holds(0, b"new");
}

#[test]
fn a_reload_waits_for_a_handshake_and_an_order_that_are_under_way() {
    let cluster = start();
    let uri = cluster.create_volume("disk", MIB).unwrap();
    let client = Raw::connect(&uri).unwrap();
    client.0.peek(&mut [0]).unwrap();
    let mut order = control_socket(&cluster);
    // This is accepted after that.
    cluster.run("vhost add disk").unwrap();
    cluster.reload("gateway-0").unwrap();
    thread::sleep(Duration::from_secs(1));
    let mut client = client.negotiate(&uri).unwrap();
    writeln!(order, "\"List\"").unwrap();
    assert!(std::io::read_to_string(order).unwrap().contains("disk.sock"));
    eventually("the reload", || {
        cluster.log("gateway-0").contains("reloading guests=1").then_some(())
    });
    assert_eq!(client.write(0, b"kept"), 0);
}

fn control_socket(cluster: &Cluster) -> UnixStream {
    UnixStream::connect(path_of(cluster, "gateway-0", "vhost") + "/control").unwrap()
}

#[test]
fn idle_connections_to_the_control_socket_hold_up_no_order_and_prevent_no_reload() {
    let cluster = start();
    let _idle = Vec::from_iter((0..8).map(|_| control_socket(&cluster)));
    cluster.run("vhost list").unwrap();
    reload(&cluster);
}

#[test]
fn a_reload_finds_the_monitors_though_all_that_the_configuration_names_are_down() {
    let cluster = Options { monitors: 3, ..options() }.start().unwrap();
    let mut client = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    let config = |name| -> toml::Table {
        fs::read_to_string(crate::config_of(&cluster, name)).unwrap().parse().unwrap()
    };
    let (all, doomed) = (config("gateway-0"), config("monitor-0"));
    let mut named = all["monitors"].as_table().unwrap().iter();
    let (id, address) = named.find(|(_, address)| **address == doomed["listen"]).unwrap();
    configure(&cluster, &format!("monitors = {{ {id} = {address} }}"));
    cluster.kill("monitor-0").unwrap();
    let other = eventually("a quorum", || cluster.create_volume("other", MIB).ok());
    eventually("the gateway to find it", || Raw::open(&other).ok());
    reload(&cluster);
    assert_eq!(client.write(0, b"kept"), 0);
}

/// Opens `disk@2` with structured replies, and the context of its changes since `disk@1`.
fn open_changes(cluster: &Cluster) -> Raw {
    let string =
        |text: &str| [&u32::try_from(text.len()).unwrap().to_be_bytes(), text.as_bytes()].concat();
    let mut raw = Raw::connect(&cluster.uri(0, "")).unwrap();
    raw.receive(18).unwrap();
    raw.send(&[0, 0, 0, 1]);
    let context = [string("disk@2"), vec![0, 0, 0, 1], string("ballast:changed:1")].concat();
    for (option, data) in
        [(8, Vec::new()), (10, context), (7, [string("disk@2"), vec![0, 0]].concat())]
    {
        let mut bytes = b"IHAVEOPT".to_vec();
        [option, u32::try_from(data.len()).unwrap()].into_iter().for_each(|it| bytes.put_u32(it));
        raw.send(&[bytes, data].concat());
        loop {
            let mut answer = &raw.receive(20).unwrap()[12..];
            let (kind, len) = (answer.get_u32(), answer.get_u32());
            raw.receive(len as usize).unwrap();
            assert!(kind < 1 << 31, "option {option} was refused");
            if kind == 1 {
                break;
            }
        }
    }
    raw
}

#[test]
fn a_backup_keeps_its_changes_and_nobody_is_dropped_because_saving_takes_long() {
    let cluster = start();
    install_slow_program(&cluster);
    let mut guest = Raw::open(&cluster.create_volume("disk", MIB).unwrap()).unwrap();
    cluster.run("snapshot create disk@1").unwrap();
    assert_eq!(guest.write(MIB / 2, b"changed"), 0);
    cluster.run("snapshot create disk@2").unwrap();
    let changes = |backup: &mut Raw| {
        backup.send(&header(raw::BLOCK_STATUS, 0, 0, 1 << 20));
        // A header, the context's number, and three extents.
        backup.receive(20 + 4 + 3 * 8).unwrap()
    };
    let mut backups = Vec::from_iter((0..200).map(|_| open_changes(&cluster)));
    let before = changes(&mut backups[0]);

    // Saving a guest opens descriptors. The gateway is frozen as soon as it has begun.
    let descriptors = format!("/proc/{}/fd", cluster.process("gateway-0").unwrap().pid);
    let sign = format!("{descriptors}/{}", fs::read_dir(&descriptors).unwrap().count() + 30);
    thread::scope(|scope| {
        scope.spawn(|| {
            while fs::symlink_metadata(&sign).is_err() && !cluster.scratch("held").exists() {}
            cluster.pause("gateway-0").unwrap();
            thread::sleep(Duration::from_secs(1));
            cluster.resume("gateway-0").unwrap();
        });
        begin_reload_with(&cluster, || ());
    });
    backups.iter_mut().for_each(|backup| assert_eq!(changes(backup), before));
    assert_eq!(guest.write(0, b"kept"), 0);
}

#[test]
fn behind_a_proxy_a_shared_volumes_writer_outlives_a_reload_unless_a_newcomer_comes_meanwhile() {
    let cluster = Options { gateways: 2, ..options() }.start().unwrap();
    configure(&cluster, "behind-proxy = true");
    install_slow_program(&cluster);
    cluster.run("volume create disk --size 1M --shared").unwrap();
    let mut writer = Raw::open(&cluster.uri(0, "disk")).unwrap();
    for _ in 0..3 {
        reload(&cluster);
        assert_eq!(writer.write(0, b"one"), 0);
    }
    thread::scope(|scope| {
        let mut newcomer = None;
        between_programs(&cluster, || {
            newcomer = Some(scope.spawn(|| Raw::open(&cluster.uri(1, "disk")).unwrap()));
            thread::sleep(Duration::from_secs(1));
        });
        let mut newcomer = newcomer.unwrap().join().unwrap();
        assert_eq!(newcomer.write(0, b"new"), 0);
        _ = writer.0.write_all(&write_of(b"old"));
        writer.assert_closed();
        newcomer.assert_holds(0, b"new");
    });
}
