use std::collections::BTreeSet;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::MonitorId;
use ballast_monitor::admin::{
    Error, Key, MonitorState, NewVolume, Order, Query, Reply, Request, first_serial,
};
use ballast_monitor::{Monitor, Stored, StoredError};

use crate::harness::{Hang, Quorum, info};
use crate::{BACKUP, create, seconds};

pub fn volumes(quorum: &mut Quorum, at: u64) -> Result<BTreeSet<String>, Error> {
    let Reply::Volumes(all) = quorum.ask(at, Request::Query(Query::Volumes))? else { panic!() };
    Ok(all.into_iter().map(|volume| volume.name).collect())
}

#[test]
fn a_leader_that_is_cut_off_gives_no_stale_answer() {
    let mut quorum = Quorum::new(3, 1);
    let leader = quorum.leader().unwrap();
    quorum.seat(leader).is_cut_off = true;
    assert_eq!(volumes(&mut quorum, leader), Err(Error::NoQuorum));
    assert_eq!(quorum.ask(leader % 3 + 1, create("a")), Ok(Reply::Done));
}

#[test]
fn an_order_retried_under_its_key_takes_effect_once() {
    let mut quorum = Quorum::new(3, 2);
    for at in 1..=3 {
        quorum.submit(at, Key(7), create("a"));
        quorum.run(seconds(1));
        assert_eq!(quorum.answer(Key(7)), Some(Ok(Reply::Done)));
    }
    assert!(matches!(quorum.ask(1, create("a")), Err(Error::Exists(_))));
}

#[test]
fn old_or_empty_disks_never_make_a_majority() {
    for (is_empty, survivor) in [(false, 1), (false, 3), (true, 1), (true, 3)] {
        let mut quorum = Quorum::new(3, 3);
        let stale = [2, 4 - survivor];
        let disks =
            stale.map(|id| if is_empty { Stored::default() } else { quorum.seat(id).disk.clone() });
        quorum.ask(1, create("a")).unwrap();
        quorum.run(seconds(1));
        quorum.kill(survivor);
        for (id, disk) in stale.into_iter().zip(disks) {
            quorum.seat(id).disk = disk;
            quorum.start(id);
        }
        assert_eq!(volumes(&mut quorum, 2), Err(Error::NoQuorum));
        assert_eq!(quorum.state_of(2), Some(MonitorState::CatchingUp));
        quorum.start(survivor);
        assert_eq!(volumes(&mut quorum, 2).unwrap().len(), 1);
    }
}

#[test]
fn the_log_stays_short_and_an_empty_monitor_catches_up_from_a_snapshot() {
    let mut quorum = Quorum::new(3, 4);
    for count in 0..600 {
        quorum.ask(1, create(&format!("v{count}"))).unwrap();
    }
    assert!(quorum.seat(1).disk.log.len() < 400);
    quorum.seat(1).disk = Stored::default();
    quorum.start(1);
    quorum.run(seconds(3));
    quorum.kill(2);
    assert_eq!(volumes(&mut quorum, 1).unwrap().len(), 600);
}

#[test]
fn a_large_state_travels_in_pieces_on_links_that_lose_some() {
    let mut quorum = Quorum::new(3, 10);
    for batch in 0..40 {
        let volume = |count| NewVolume {
            name: format!("{batch:030}-{count:030}"),
            size: 1 << 30,
            shared: false,
        };
        let order = Order::CreateVolumes((0..1000).map(volume).collect());
        quorum.ask(1, Request::Order(order)).unwrap();
    }
    // A change of members makes a snapshot of the whole state.
    quorum.mishaps = 20;
    add(&mut quorum, 4);
    quorum.run(seconds(30));
    quorum.mishaps = 0;
    quorum.run(seconds(2));
    assert_eq!(quorum.state_of(4), Some(MonitorState::Follower));
    let Ok(Reply::Backup(backup)) = quorum.ask(4, BACKUP) else { panic!() };
    assert!(backup.len() > 2 << 20);
    assert!(quorum.longest_message <= 1 << 20, "{}", quorum.longest_message);
}

#[test]
fn every_monitor_can_be_replaced() {
    let mut quorum = Quorum::new(3, 5);
    quorum.ask(1, create("a")).unwrap();
    for (old, new) in [(1, 4), (2, 5), (3, 6)] {
        let add = Order::AddMonitor { id: MonitorId(new), monitor: info(new) };
        quorum.ask(3, Request::Order(add)).unwrap();
        quorum.start(new);
        quorum.run(seconds(3));
        quorum.ask(new, remove(old)).unwrap();
        quorum.run(seconds(3));
        quorum.kill(old);
    }
    // Its configuration names only monitors that have gone, so it must wait to be found.
    quorum.seat(5).disk = Stored::default();
    quorum.start(5);
    quorum.run(seconds(4));
    quorum.kill(4);
    assert_eq!(volumes(&mut quorum, 6).unwrap().len(), 1);
    let again = Order::AddMonitor { id: MonitorId(1), monitor: info(1) };
    assert!(matches!(quorum.ask(6, Request::Order(again)), Err(Error::Invalid(_))));
}

pub fn remove(id: u64) -> Request {
    Request::Order(Order::RemoveMonitor { name: info(id).name, leave_one: false })
}

#[test]
fn removals_that_pile_up_do_not_leave_a_lone_monitor() {
    let mut quorum = Quorum::new(4, 11);
    (2..=4).for_each(|id| quorum.submit(1, Key(id.into()), remove(id)));
    quorum.run(seconds(3));
    let answers = [2, 3, 4].map(|id| quorum.answer(Key(id)).unwrap());
    assert!(matches!(answers, [Ok(_), Ok(_), Err(Error::Refused(_))]), "{answers:?}");
    let knowingly = Order::RemoveMonitor { name: info(4).name, leave_one: true };
    assert_eq!(quorum.ask(1, Request::Order(knowingly)), Ok(Reply::Done));
}

#[test]
fn a_removed_monitor_can_be_stopped_as_soon_as_the_order_is_answered() {
    for (seed, leaving) in (0..8).zip([1, 2].into_iter().cycle()) {
        let (mut quorum, staying) = (Quorum::new(2, seed << 32), 3 - leaving);
        let order = Order::RemoveMonitor { name: info(leaving).name, leave_one: true };
        quorum.ask(staying, Request::Order(order)).unwrap();
        quorum.kill(leaving);
        quorum.restart(staying);
        assert_eq!(quorum.ask(staying, create("a")), Ok(Reply::Done), "seed {seed}");
    }
}

#[test]
fn a_monitor_that_the_quorum_needs_is_not_revoked() {
    let by_name = |id| Request::Order(Order::RevokeHolder { name: info(id).name });
    let by_serial = |id| Request::Order(Order::Revoke { serial: first_serial(&info(id).name) });
    for revoke in [by_name, by_serial] {
        let mut quorum = Quorum::new(3, 12);
        (2..=3).for_each(|id| quorum.submit(1, Key(id.into()), revoke(id)));
        quorum.run(seconds(1));
        let answers = [2, 3].map(|id| quorum.answer(Key(id)).unwrap());
        assert!(matches!(answers, [Ok(_), Err(Error::Refused(_))]), "{answers:?}");

        let mut quorum = Quorum::new(3, 13);
        quorum.kill(3);
        quorum.run(seconds(2));
        assert!(matches!(quorum.ask(1, revoke(2)), Err(Error::Refused(_))));
        assert_eq!(quorum.ask(1, revoke(3)), Ok(Reply::Done));
    }
}

/// One monitor saves both of two removals, and another the first, and each is killed before it has
/// saved that they were committed. With a third that heard nothing, they are a majority of the old five.
#[test]
fn monitors_that_restart_two_changes_of_members_behind_elect_no_second_leader() {
    let mut confirmed = 0;
    // Only at some points of the leader's tick do both orders come before the first change.
    for (phase, (witness, absent)) in (0..5).flat_map(|it| [(it, (4, 5)), (it, (5, 4))]) {
        let mut quorum = Quorum::new(5, 12);
        assert_eq!(quorum.leader(), Some(1));
        quorum.seat(absent).side = 1;
        quorum.seat(witness).hang = Hang::Snapshots;
        quorum.seat(3).hang = Hang::All;
        quorum.run(Duration::from_millis(300 + 5 * phase));
        [absent, witness].into_iter().for_each(|id| quorum.submit(1, Key(id.into()), remove(id)));
        quorum.run(Duration::from_millis(300));
        quorum.seat(3).hang = Hang::Snapshots;
        quorum.run(Duration::from_millis(200));
        for id in [3, witness] {
            (quorum.seat(id).side, quorum.seat(id).hang) = (1, Hang::None);
            quorum.restart(id);
        }
        let is_confirmed = quorum.ask(1, create("kept")).is_ok();
        quorum.run(seconds(3));
        quorum.kill(1);
        (1..=5).for_each(|id| quorum.seat(id).side = 0);
        quorum.run(seconds(3));
        quorum.start(1);
        quorum.run(seconds(3));
        assert!(volumes(&mut quorum, 3).unwrap().contains("kept") || !is_confirmed, "{phase}");
        confirmed += usize::from(is_confirmed);
    }
    assert!(confirmed > 0, "the removals never got so far");
}

pub fn add(quorum: &mut Quorum, id: u64) {
    let add = Order::AddMonitor { id: MonitorId(id), monitor: info(id) };
    quorum.ask(1, Request::Order(add)).unwrap();
    quorum.start(id);
    quorum.run(seconds(3));
}

#[test]
fn a_sole_founder_that_has_lost_its_disk_does_not_found_a_second_cluster() {
    for (is_empty, are_silent) in [(true, false), (true, true), (false, true)] {
        let mut quorum = Quorum::new(1, 6);
        let disk = if is_empty { Stored::default() } else { quorum.seat(1).disk.clone() };
        quorum.ask(1, create("a")).unwrap();
        for id in [12, 13] {
            quorum.name(1, id);
            add(&mut quorum, id);
        }
        quorum.seat(1).disk = disk;
        quorum.seat(1).is_cut_off = are_silent;
        quorum.start(1);
        quorum.run(seconds(3));
        if are_silent {
            assert_eq!(quorum.ask(1, create("ghost")), Err(Error::NoQuorum));
            quorum.seat(1).is_cut_off = false;
        }
        assert_eq!(volumes(&mut quorum, 1).unwrap().len(), 1);
    }
}

#[test]
fn a_lone_monitor_shares_its_vote_only_with_one_that_its_configuration_names() {
    let mut quorum = Quorum::new(1, 8);
    add(&mut quorum, 12);
    let state = |quorum: &mut Quorum| match quorum.ask(1, Request::Query(Query::Status)) {
        Ok(Reply::Status(status)) => status.monitors[1].state,
        other => panic!("{other:?}"),
    };
    assert_eq!(state(&mut quorum), MonitorState::CatchingUp);
    quorum.name(1, 12);
    quorum.run(seconds(1));
    assert_eq!(state(&mut quorum), MonitorState::Follower);
}

#[test]
fn empty_monitors_found_nothing_once_one_has_been_added_to_their_configuration() {
    let mut quorum = Quorum::new(1, 9);
    quorum.name(1, 12);
    add(&mut quorum, 12);
    for id in [1, 12] {
        quorum.seat(id).disk = Stored::default();
        quorum.start(id);
    }
    quorum.run(seconds(3));
    assert_eq!(quorum.ask(1, create("ghost")), Err(Error::NoQuorum));
}

#[test]
fn a_backup_restores_the_catalogue_and_damage_is_noticed() {
    let mut quorum = Quorum::new(3, 7);
    quorum.ask(1, create("a")).unwrap();
    let Ok(Reply::Backup(backup)) = quorum.ask(1, BACKUP) else { panic!() };
    let config = quorum.config(2);
    let damaged = Stored::restore(&backup[1..], &config, &[], Default::default());
    assert!(matches!(damaged, Err(ballast_monitor::RestoreError::Backup(StoredError::Damaged))));
    let restored = Stored::restore(&backup, &config, &[], Default::default()).unwrap().disk;
    let torn = Stored { snapshot: restored.snapshot.slice(..40), ..restored.clone() };
    assert!(matches!(Monitor::new(config, torn, quorum.now), Err(StoredError::Damaged)));
    for id in 1..=3 {
        quorum.seat(id).disk = if id == 2 { restored.clone() } else { Stored::default() };
        quorum.start(id);
    }
    assert_eq!(volumes(&mut quorum, 3).unwrap().len(), 1);
}

/// Any monitor may crash or be cut off, and one of them may also go back to any earlier disk.
#[test]
fn no_confirmed_order_is_lost_under_random_faults() {
    let seeds = std::env::var("SEEDS").map_or(150, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let size = 3 + seed % 2 * 2;
        let mut quorum = Quorum::new(size, seed << 32);
        let forgetful = 1 + quorum.random() % size;
        let mut old_disks = vec![Stored::default()];
        quorum.mishaps = 6 + seed % 50;
        for step in 0..100 {
            let id = 1 + quorum.random() % size;
            match quorum.random() % 10 {
                0 => quorum.kill(id),
                1 => quorum.seat(id).is_cut_off = true,
                2 => {
                    let pick = quorum.random().exact::<usize>() % old_disks.len();
                    quorum.seat(forgetful).disk = old_disks[pick].clone();
                    quorum.start(forgetful);
                }
                3 | 4 => heal(&mut quorum),
                _ if quorum.state_of(id).is_some() => {
                    quorum.submit(id, Key(step), create(&format!("v{step}")))
                }
                _ => {}
            }
            old_disks.push(quorum.seat(forgetful).disk.clone());
            let wait = Duration::from_millis(quorum.random() % 400);
            quorum.run(wait);
        }
        quorum.mishaps = 0;
        heal(&mut quorum);
        quorum.run(seconds(5));
        let present =
            volumes(&mut quorum, 1).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        for step in 0..100 {
            match quorum.answer(Key(step)) {
                Some(Ok(_)) => assert!(present.contains(&format!("v{step}")), "seed {seed}"),
                answer => {
                    assert!(matches!(answer, None | Some(Err(Error::NoQuorum))), "seed {seed}")
                }
            }
        }
    }
}

fn heal(quorum: &mut Quorum) {
    for id in 1..=quorum.seats.len() as u64 {
        quorum.seat(id).is_cut_off = false;
        if quorum.state_of(id).is_none() {
            quorum.start(id);
        }
    }
}

/// The others must not hear of a life before the disk has it, or the disk would seem to have gone back.
#[test]
fn a_monitor_that_is_killed_as_it_rejoins_is_still_sound() {
    for id in [1, 2] {
        let mut quorum = Quorum::new(3, id);
        quorum.kill(3);
        quorum.seat(id).hang = Hang::All;
        quorum.restart(id);
        quorum.run(Duration::from_millis(300));
        quorum.seat(id).hang = Hang::None;
        quorum.restart(id);
        quorum.run(seconds(3));
        assert!(quorum.leader().is_some(), "monitor {id} waits for the dead one");
    }
}

#[test]
fn at_whatever_moment_that_is_and_however_often() {
    for moment in 0..60 {
        let (mut quorum, id) = (Quorum::new(3, moment), 1 + moment % 2);
        quorum.kill(3);
        for _ in 0..3 {
            quorum.restart(id);
            quorum.run(Duration::from_millis(2 * moment));
            quorum.seat(id).hang = Hang::All;
            quorum.run(Duration::from_millis(100));
            quorum.seat(id).hang = Hang::None;
        }
        quorum.restart(id);
        quorum.run(seconds(3));
        assert!(quorum.leader().is_some(), "after {moment}, monitor {id} waits for the dead one");
    }
}
