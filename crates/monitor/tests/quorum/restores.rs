//! Founding a cluster, backing it up, and what is left when every monitor has lost its state.

use ballast_map::{DiskId, Epoch, Lineage, MonitorId, NodeId, Peer, Version};
use ballast_monitor::admin::{
    Answer, Error, Key, Order, Query, Renewal, Reply, Request, Role, Setting,
};
use ballast_monitor::{BetterBackup, Config, Stored, check_replacement};
use ballast_wire::control::{Boot, FromNode, ToNode};
use ballast_wire::{MapKey, MapMessage, Message, Reach, Signer};
use bytes::Bytes;

use crate::consensus::volumes;
use crate::harness::{Quorum, info};
use crate::old_disks::show_later_map;
use crate::{BACKUP, create, seconds};

fn back_up(quorum: &mut Quorum, request: Request) -> Result<Bytes, Error> {
    let Reply::Backup(backup) = quorum.ask(1, request)? else { panic!() };
    Ok(backup)
}

fn start_all_on(quorum: &mut Quorum, disks: [Stored; 3]) {
    quorum.seats.values_mut().for_each(|seat| seat.monitor = None);
    quorum.run(seconds(1));
    for (id, disk) in (1..).zip(disks) {
        quorum.seat(id).disk = disk;
        quorum.start(id);
    }
}

#[test]
fn founders_that_all_return_empty_found_nothing_unless_they_are_told_to() {
    let mut quorum = Quorum::new(3, 40);
    quorum.awaits_order = true;
    start_all_on(&mut quorum, Default::default());
    assert_eq!(volumes(&mut quorum, 1), Err(Error::NoQuorum));
    assert_eq!(quorum.ask(1, Request::Found), Ok(Reply::Done));
    let is_unjoined = |error| matches!(error, Error::Refused(why) if why.contains("no node has"));
    assert!(volumes(&mut quorum, 1).is_err_and(is_unjoined));
    assert!(quorum.ask(1, create("a")).is_err_and(is_unjoined));

    // To be told again founds nothing anew.
    let rebuild_after = seconds(77);
    quorum.ask(1, Request::Order(Order::Set(Setting::RebuildAfter(rebuild_after)))).unwrap();
    assert_eq!(quorum.ask(1, Request::Found), Ok(Reply::Done));
    let settings = quorum.ask(1, Request::Query(Query::Settings));
    assert!(matches!(settings, Ok(Reply::Settings(it)) if it.rebuild_after == rebuild_after));
}

#[test]
fn an_outdated_state_is_backed_up_only_on_request() {
    let mut quorum = Quorum::new(3, 41);
    show_later_map(&mut quorum);
    assert!(matches!(back_up(&mut quorum, BACKUP), Err(Error::Refused(_))));
    back_up(&mut quorum, Request::Query(Query::Backup { even_if_outdated: true })).unwrap();
}

#[test]
fn a_backup_replaces_no_better_one() {
    let mut quorum = Quorum::new(3, 42);
    let old = [1, 2, 3].map(|id| quorum.seat(id).disk.clone());
    let first = back_up(&mut quorum, BACKUP).unwrap();
    quorum.ask(1, create("a")).unwrap();
    let good = back_up(&mut quorum, BACKUP).unwrap();
    for replaceable in [&first[..], &good, b""] {
        assert_eq!(check_replacement(replaceable, &good), Ok(()));
    }
    assert_eq!(check_replacement(&good[..20], &good), Err(BetterBackup::Unknown));
    for (disks, why) in [(old, BetterBackup::Later), (Default::default(), BetterBackup::Foreign)] {
        start_all_on(&mut quorum, disks);
        assert_eq!(check_replacement(&good, &back_up(&mut quorum, BACKUP).unwrap()), Err(why));
    }
}

#[test]
fn a_monitor_that_was_added_after_the_backup_gets_its_name_back() {
    let mut quorum = Quorum::new(2, 43);
    let backup = back_up(&mut quorum, BACKUP).unwrap();
    quorum.founders = 3;
    let mut config = quorum.config(1);
    config.monitors.get_mut(&MonitorId(3)).unwrap().name = "made-up".into();
    let restored = Stored::restore(&backup, &config, &[], Default::default()).unwrap();
    start_all_on(&mut quorum, [restored.disk, Stored::default(), Stored::default()]);
    quorum.run(seconds(3));
    let (role, name) = (Role::Monitor, info(3).name);
    let renewal = Renewal { role, name, number: 3, old_serial: 1, serial: 2, moves_to: None };
    assert_eq!(quorum.ask(1, Request::Order(Order::Renew(renewal))), Ok(Reply::Done));
}

fn send(quorum: &mut Quorum, key: Key) -> Answer {
    quorum.submit(1, key, create("a"));
    quorum.run(seconds(3));
    quorum.answer(key).unwrap()
}

fn wall_clock(quorum: &Quorum) -> u64 {
    quorum.now.0 / 1_000_000
}

/// Has an order obeyed after a backup, and restores that by a clock that is so far ahead.
fn restore_after_order(key: Key, ahead_ms: u64) -> Quorum {
    let mut quorum = Quorum::new(3, 44);
    let backup = back_up(&mut quorum, BACKUP).unwrap();
    send(&mut quorum, key).unwrap();
    let config = Config { unix_ms_at_zero: wall_clock(&quorum) + ahead_ms, ..quorum.config(1) };
    let restored = Stored::restore(&backup, &config, &[], Default::default()).unwrap();
    start_all_on(&mut quorum, [restored.disk, Stored::default(), Stored::default()]);
    quorum
}

#[test]
fn an_order_that_is_retried_across_a_restore_is_not_obeyed_again() {
    for (ahead_ms, delay) in [(0, 0), (1 << 40, 60)] {
        let key = Key::dated(1, 7);
        let mut quorum = restore_after_order(key, ahead_ms);
        quorum.run(seconds(delay));
        assert!(matches!(send(&mut quorum, key), Err(Error::Invalid(_))), "{ahead_ms}");
        let new = Key::dated(wall_clock(&quorum), 8);
        assert_eq!(send(&mut quorum, new), Ok(Reply::Done), "{ahead_ms}");
    }
}

#[test]
fn nor_is_one_whose_key_has_no_date() {
    let mut quorum = restore_after_order(Key(7), 0);
    assert!(matches!(send(&mut quorum, Key(7)), Err(Error::Invalid(_))));
    assert!(volumes(&mut quorum, 1).unwrap().is_empty());
}

/// The monitors of a cluster in use have all lost their state.
fn emptied() -> Quorum {
    let mut quorum = Quorum::new(3, 45);
    quorum.awaits_order = true;
    start_all_on(&mut quorum, Default::default());
    quorum
}

#[test]
fn an_order_to_found_a_cluster_is_refused_once_a_node_has_shown_that_there_is_one() {
    let mut quorum = emptied();
    let poll = MapMessage::Subscribe { have: Epoch(9), lost: false, seen: Default::default() };
    quorum.deliver(1, Peer::Node(NodeId(1)), Message::Map(poll));
    assert_eq!(quorum.ask(1, Request::Found), Err(Error::NoQuorum));
    assert_eq!(volumes(&mut quorum, 1), Err(Error::NoQuorum));
}

/// A node with a blank disk boots, is sent the map, and shows its signature.
pub fn join_blank_node(quorum: &mut Quorum, number: u32) {
    let (leader, node) = (quorum.leader().unwrap(), Peer::Node(NodeId(number)));
    for _ in 0..2 {
        let inquiry = quorum.sent.iter().rev().find_map(|sent| match sent {
            (to, Message::ToNode(ToNode::Inquire { inquiry })) if *to == node => Some(*inquiry),
            _ => None,
        });
        let boot = Boot {
            nonce: 1,
            inquiry: inquiry.unwrap_or(0),
            name: format!("n{number}"),
            host: format!("h{number}"),
            rack: String::new(),
            address: (std::net::Ipv4Addr::from(number), 1).into(),
            disk: DiskId(number.into()),
            capacity_segments: 1000,
            mark: Default::default(),
            lineage: Lineage(0),
            behind_marker: false,
            was_clean: false,
            latest_interval: Epoch(0),
            damaged: false,
            version: Version::THIS,
            drive: Default::default(),
            machine_addresses: Vec::new(),
        };
        quorum.deliver(leader, node, Message::FromNode(FromNode::Boot(boot)));
        quorum.run(seconds(1));
    }
    let public_key = quorum.seat(leader).monitor.as_ref().unwrap().map().public_key;
    let mut keys = quorum.drawn.iter().map(MapKey::from_seed);
    let signer = Signer::new(keys.find(|key| Some(key.public()) == public_key).unwrap());
    let have = Epoch(1);
    let seen = signer.sign(Reach { epoch: have, ..Reach::default() }, Default::default()).into();
    quorum.deliver(leader, node, Message::Map(MapMessage::Subscribe { have, lost: false, seen }));
}

#[test]
fn one_blank_node_does_not_make_fresh_monitors_speak_of_volumes() {
    let mut quorum = emptied();
    quorum.ask(1, Request::Found).unwrap();
    join_blank_node(&mut quorum, 1);
    assert!(matches!(volumes(&mut quorum, 1), Err(Error::Refused(_))));
    join_blank_node(&mut quorum, 2);
    assert!(volumes(&mut quorum, 1).unwrap().is_empty());
}
