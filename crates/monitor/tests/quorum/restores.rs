//! Founding a cluster, backing it up, and what is left when every monitor has lost its state.

use ballast_map::MonitorId;
use ballast_monitor::admin::{Error, Key, Order, Query, Renewal, Reply, Request, Role};
use ballast_monitor::{BetterBackup, Stored, check_replacement};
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
    quorum.ask(1, create("a")).unwrap();
    assert_eq!(quorum.ask(1, Request::Found), Ok(Reply::Done));
    assert_eq!(volumes(&mut quorum, 1).unwrap().len(), 1);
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
    for replaceable in [&first[..], &good, &good[..20], b""] {
        assert_eq!(check_replacement(replaceable, &good), Ok(()));
    }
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

#[test]
#[should_panic = "known issue monitor-3"]
fn an_order_that_is_retried_across_a_restore_is_not_obeyed_again() {
    let (mut quorum, key) = (Quorum::new(3, 44), Key::dated(1, 7));
    let backup = back_up(&mut quorum, BACKUP).unwrap();
    let send = |quorum: &mut Quorum| {
        quorum.submit(1, key, create("a"));
        quorum.run(seconds(3));
        quorum.answer(key).unwrap()
    };
    send(&mut quorum).unwrap();
    let restored = Stored::restore(&backup, &quorum.config(1), &[], Default::default()).unwrap();
    start_all_on(&mut quorum, [restored.disk, Stored::default(), Stored::default()]);
    assert!(send(&mut quorum).is_err(), "known issue monitor-3");
}
