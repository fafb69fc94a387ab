//! Disks that go back in time, across changes of members and restores.

use std::collections::BTreeSet;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, MonitorId, NodeId, Peer};
use ballast_monitor::Stored;
use ballast_monitor::admin::{Error, Key, MonitorState, Order, Reply, Request, Setting};
use ballast_wire::{Chain, MapKey, MapMessage, Message, Reach, Signer};

use crate::consensus::{remove, volumes};
use crate::harness::{Hang, Quorum, info};
use crate::{BACKUP, create, seconds};

fn start_on(quorum: &mut Quorum, id: u64, disk: &Stored) {
    quorum.seat(id).disk = disk.clone();
    quorum.start(id);
}

fn names(names: &[&str]) -> Result<BTreeSet<String>, Error> {
    Ok(names.iter().map(|name| (*name).to_owned()).collect())
}

fn order_to_add(id: u64) -> Request {
    Request::Order(Order::AddMonitor { id: MonitorId(id), monitor: info(id) })
}

/// Monitors 1 and 2 are back on disks from before 12 voted, and 12 is away.
fn stale_pair(is_learner_on_disks: bool) -> Quorum {
    let mut quorum = Quorum::new(3, 20);
    quorum.kill(3);
    quorum.run(seconds(2));
    quorum.ask(1, remove(3)).unwrap();
    if is_learner_on_disks {
        quorum.ask(1, order_to_add(12)).unwrap();
    }
    quorum.run(seconds(1));
    let disks = [1, 2].map(|id| (id, quorum.seat(id).disk.clone()));
    if !is_learner_on_disks {
        quorum.ask(1, order_to_add(12)).unwrap();
        // One file is enough.
        quorum.name(2, 12);
    }
    quorum.start(12);
    quorum.run(seconds(3));
    quorum.ask(1, create("after")).unwrap();
    quorum.run(seconds(1));
    quorum.kill(12);
    disks.iter().for_each(|(id, disk)| start_on(&mut quorum, *id, disk));
    quorum
}

#[test]
fn disks_from_before_an_addition_wait_for_the_added_monitor() {
    for is_learner_on_disks in [false, true] {
        let mut quorum = stale_pair(is_learner_on_disks);
        assert_eq!(volumes(&mut quorum, 1), Err(Error::NoQuorum));
        quorum.start(12);
        assert_eq!(volumes(&mut quorum, 1), names(&["after"]));
    }
}

#[test]
fn a_monitor_that_only_a_file_names_can_be_declared_lost_by_its_number() {
    let mut quorum = stale_pair(false);
    quorum.run(seconds(2));
    assert_eq!(quorum.ask(1, Request::DeclareMonitorLost("12".into())), Ok(Reply::Done));
    assert_eq!(volumes(&mut quorum, 1), names(&[]));
}

#[test]
fn whoever_tries_its_name_is_told_that_it_is_declared_lost_by_its_number() {
    let mut quorum = stale_pair(false);
    let refusal = quorum.ask(1, Request::DeclareMonitorLost("spare".into())).unwrap_err();
    assert!(refusal.to_string().contains("give its number"), "{refusal}");
}

/// Monitor 2 saves the change that makes 12 a voter, and never hears that it was committed.
#[test]
fn a_sound_monitor_that_is_one_change_behind_does_not_vouch_alone() {
    let mut confirmed = 0;
    for moment in 0..80 {
        let mut quorum = Quorum::new(2, 21);
        assert_eq!(quorum.leader(), Some(1));
        quorum.ask(1, order_to_add(12)).unwrap();
        quorum.run(seconds(1));
        let old = quorum.seat(1).disk.clone();
        quorum.seat(2).hang = Hang::Snapshots;
        quorum.start(12);
        quorum.run(Duration::from_millis(20 * moment));
        quorum.seat(2).is_cut_off = true;
        quorum.restart(2);
        if quorum.ask(1, create("kept")).is_err() {
            continue;
        }
        confirmed += 1;
        quorum.kill(12);
        (quorum.seat(2).is_cut_off, quorum.seat(2).hang) = (false, Hang::None);
        start_on(&mut quorum, 1, &old);
        assert_eq!(volumes(&mut quorum, 1), Err(Error::NoQuorum), "{moment}");
        quorum.restart(12);
        assert_eq!(volumes(&mut quorum, 1), names(&["kept"]), "{moment}");
    }
    assert!(confirmed > 0, "monitor 12 never came to vote");
}

/// Monitors are added and removed, and the removed ones may run on. Between those changes, any of
/// the members but one go back together, to any disks that they have had.
#[test]
fn no_confirmed_order_is_lost_as_members_change_and_go_back() {
    let seeds = std::env::var("SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut quorum = Quorum::new(2 + seed % 3, seed << 32);
        let mut members: Vec<u64> = quorum.seats.keys().copied().collect();
        let (mut old_disks, mut confirmed) = (Vec::new(), BTreeSet::new());
        for step in 0..10 {
            let pick = |quorum: &mut Quorum, count: usize| quorum.random().exact::<usize>() % count;
            let chosen = members[pick(&mut quorum, members.len())];
            match quorum.random() % 3 {
                0 if members.len() < 5 => {
                    let new = 10 + step;
                    quorum.seat(new).also_named = members.clone();
                    members.push(new);
                    members.iter().for_each(|id| quorum.seat(*id).also_named.push(new));
                    quorum.ask(chosen, order_to_add(new)).unwrap();
                    quorum.start(new);
                }
                1 if members.len() > 2 => {
                    members.retain(|id| *id != chosen);
                    quorum.ask(members[0], remove(chosen)).unwrap();
                }
                _ => {
                    quorum.kill(chosen);
                    for &id in members.iter().filter(|id| **id != chosen) {
                        let own = old_disks.iter().filter(|(owner, _)| *owner == id);
                        let blank = Stored::default();
                        let own: Vec<_> = own.map(|(_, disk)| disk).chain([&blank]).collect();
                        let disk = own[pick(&mut quorum, own.len())];
                        start_on(&mut quorum, id, disk);
                    }
                    let early =
                        volumes(&mut quorum, *members.iter().find(|id| **id != chosen).unwrap());
                    assert!(early.is_err() || early == Ok(confirmed.clone()), "seed {seed}");
                    quorum.start(chosen);
                }
            }
            for _ in 0..3 {
                let wait = Duration::from_millis(quorum.random() % 200);
                quorum.run(wait);
                old_disks.extend(members.iter().map(|id| (*id, quorum.seat(*id).disk.clone())));
            }
            quorum.run(seconds(4));
            assert_eq!(volumes(&mut quorum, members[0]), Ok(confirmed.clone()), "seed {seed}");
            let name = format!("v{step}");
            quorum.ask(members[0], create(&name)).unwrap();
            confirmed.insert(name);
            quorum.run(seconds(1));
        }
    }
}

/// Takes a backup, holds some elections, and restores it on `kept`, with the rest of `kept` empty.
fn restore_after_elections(quorum: &mut Quorum, kept: &[u64]) {
    let Ok(Reply::Backup(backup)) = quorum.ask(1, BACKUP) else { panic!() };
    for round in 0..6 {
        quorum.ask(1, create(&format!("forgotten-{round}"))).unwrap();
        quorum.restart(quorum.leader().unwrap());
        quorum.run(seconds(2));
    }
    quorum.seats.values_mut().for_each(|seat| seat.monitor = None);
    quorum.founders = kept.len() as u64;
    let config = quorum.config(kept[0]);
    let restored = Stored::restore(&backup, &config, &[], Default::default()).unwrap().disk;
    kept.iter().for_each(|id| quorum.seat(*id).disk = Stored::default());
    quorum.seat(kept[0]).disk = restored;
}

#[test]
fn a_monitor_from_before_a_restore_overwrites_nothing() {
    for (seed, is_early) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut quorum = Quorum::new(3, seed << 32);
        restore_after_elections(&mut quorum, &[1, 2]);
        if is_early {
            [3, 2].into_iter().for_each(|id| quorum.start(id));
            quorum.run(seconds(2));
            quorum.start(1);
        } else {
            [1, 2].into_iter().for_each(|id| quorum.start(id));
        }
        assert_eq!(quorum.ask(1, create("later")), Ok(Reply::Done), "seed {seed}");
        quorum.start(3);
        quorum.run(seconds(5));
        assert_eq!(volumes(&mut quorum, 2), names(&["later"]), "seed {seed}");
        assert_eq!(volumes(&mut quorum, 3), Err(Error::NoQuorum), "seed {seed}");
    }
}

#[test]
fn a_majority_from_before_a_restore_stops_once_it_hears_of_it() {
    let mut quorum = Quorum::new(3, 22);
    let pause = |quorum: &mut Quorum| [2, 3].map(|id| quorum.seat(id).monitor.take());
    let Ok(Reply::Backup(backup)) = quorum.ask(1, BACKUP) else { panic!() };
    let running = pause(&mut quorum);
    quorum.founders = 1;
    let restored =
        Stored::restore(&backup, &quorum.config(1), &[], Default::default()).unwrap().disk;
    start_on(&mut quorum, 1, &restored);
    assert_eq!(quorum.ask(1, create("later")), Ok(Reply::Done));
    [quorum.seat(2).monitor, quorum.seat(3).monitor] = running;
    quorum.run(seconds(3));
    assert_eq!(quorum.ask(2, create("ghost")), Err(Error::NoQuorum));
    assert_eq!(volumes(&mut quorum, 1), names(&["later"]));
}

/// Two nodes tell whichever monitor leads that they have seen a later map.
pub fn show_later_map(quorum: &mut Quorum) {
    let leader = quorum.leader().unwrap();
    let (map, have) = (quorum.seat(leader).monitor.as_ref().unwrap().map().clone(), Epoch(1000));
    let mut keys = quorum.drawn.iter().map(MapKey::from_seed);
    let key = keys.find(|key| Some(key.public()) == map.public_key).unwrap();
    let seen = Signer::new(key).sign(Reach { epoch: have, ..Reach::default() }, Chain::default());
    let message = MapMessage::Subscribe { have, lost: false, seen: seen.into() };
    quorum.deliver(leader, Peer::Node(NodeId(1)), Message::Map(message));
    quorum.submit(leader, Key(1), create("ghost"));
    quorum.run(seconds(1));
    assert!(matches!(quorum.answer(Key(1)), Some(Err(Error::Refused(_)))));
}

#[test]
fn true_disks_that_are_put_back_one_at_a_time_are_not_overwritten() {
    for are_empty in [true, false] {
        let mut quorum = Quorum::new(3, 23);
        let disks = |quorum: &mut Quorum| [1, 2, 3].map(|id| (id, quorum.seat(id).disk.clone()));
        let old = disks(&mut quorum);
        quorum.ask(1, create("kept")).unwrap();
        quorum.run(seconds(1));
        let current = disks(&mut quorum);
        for (id, disk) in old {
            start_on(&mut quorum, id, &if are_empty { Stored::default() } else { disk });
        }
        quorum.run(seconds(5));
        show_later_map(&mut quorum);
        for (id, disk) in current {
            start_on(&mut quorum, id, &disk);
            quorum.run(seconds(4));
        }
        assert_eq!(volumes(&mut quorum, 1), names(&["kept"]), "{are_empty}");
        assert!((1..=3).all(|id| quorum.state_of(id) != Some(MonitorState::CatchingUp)));
    }
}

/// Monitor 3 is down when the stop is lifted, so its disk still says that the state is outdated.
#[test]
fn a_stop_that_has_been_lifted_holds_up_no_cold_start() {
    let mut quorum = Quorum::new(3, 24);
    show_later_map(&mut quorum);
    quorum.kill(3);
    quorum.run(seconds(2));
    quorum.ask(1, Request::Order(Order::Revoke { serial: 7 })).unwrap();
    quorum.ask(1, create("kept")).unwrap();
    quorum.run(seconds(1));
    (1..=3).for_each(|id| quorum.start(id));
    assert_eq!(volumes(&mut quorum, 3), names(&["kept"]));
}

#[test]
fn a_revocation_that_fails_lifts_no_stop() {
    let mut quorum = Quorum::new(3, 25);
    show_later_map(&mut quorum);
    quorum.ask(1, Request::Order(Order::RevokeHolder { name: "nobody".into() })).unwrap_err();
    assert!(matches!(quorum.ask(1, create("ghost")), Err(Error::Refused(_))));
}

/// The monitors return in any order, over links that lose messages: one on the true state, one on
/// that of a second founding, and one empty.
#[test]
fn an_empty_monitor_between_two_histories_makes_a_majority_with_neither() {
    for seed in 0..30 {
        let mut quorum = Quorum::new(3, seed << 32);
        quorum.ask(1, create("kept")).unwrap();
        quorum.run(seconds(1));
        let [right, wrong, empty] = [0, 1, 2].map(|step| (seed + step) % 3 + 1);
        let true_disk = quorum.seat(right).disk.clone();
        (1..=3).for_each(|id| start_on(&mut quorum, id, &Stored::default()));
        quorum.run(seconds(4));
        let other_disk = quorum.seat(wrong).disk.clone();
        (1..=3).for_each(|id| quorum.kill(id));
        quorum.run(seconds(1));
        quorum.mishaps = 20;
        let mut starts = [(right, true_disk), (wrong, other_disk), (empty, Stored::default())];
        starts.sort_by_cached_key(|_| quorum.random());
        for (id, disk) in starts {
            start_on(&mut quorum, id, &disk);
            quorum.run(seconds(3));
        }
        assert_eq!(volumes(&mut quorum, empty), Err(Error::NoQuorum), "seed {seed}");
        start_on(&mut quorum, wrong, &Stored::default());
        quorum.run(seconds(10));
        assert_eq!(volumes(&mut quorum, empty), names(&["kept"]), "seed {seed}");
    }
}

#[test]
fn a_bare_claim_stops_no_monitors_even_before_there_are_groups() {
    let mut quorum = Quorum::new(3, 26);
    let claim = MapMessage::Subscribe { have: Epoch(1000), lost: false, seen: Default::default() };
    quorum.deliver(quorum.leader().unwrap(), Peer::Node(NodeId(1)), Message::Map(claim));
    assert_eq!(quorum.ask(1, create("a")), Ok(Reply::Done));
}

/// The node is of an earlier founding, whose map these monitors have overtaken.
#[test]
fn a_node_with_another_foundings_map_is_sent_none_of_this_one() {
    let mut quorum = Quorum::new(3, 27);
    ["a", "b"].into_iter().for_each(|name| _ = quorum.ask(1, create(name)).unwrap());
    let have = Epoch(2);
    let reach = Reach { epoch: have, ..Reach::default() };
    let seen = Signer::new(MapKey::default()).sign(reach, Chain::default()).into();
    let poll = Message::Map(MapMessage::Subscribe { have, lost: false, seen });
    quorum.deliver(quorum.leader().unwrap(), Peer::Node(NodeId(1)), poll);
    assert_eq!(quorum.ask(1, create("c")), Ok(Reply::Done));
    assert_eq!(quorum.sent, []);
}

#[test]
fn one_old_disk_loses_no_order_though_the_disks_are_trusted() {
    let mut quorum = Quorum::new(3, 28);
    quorum.ask(1, Request::Order(Order::Set(Setting::TrustDisks(true)))).unwrap();
    quorum.run(seconds(1));
    quorum.kill(3);
    quorum.run(seconds(2));
    let old = quorum.seat(2).disk.clone();
    quorum.ask(1, create("kept")).unwrap();
    quorum.kill(1);
    start_on(&mut quorum, 2, &old);
    quorum.start(3);
    assert_eq!(volumes(&mut quorum, 2), Err(Error::NoQuorum));
    quorum.start(1);
    assert_eq!(volumes(&mut quorum, 2), names(&["kept"]));
}
