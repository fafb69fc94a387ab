//! A state that takes too long to encode between two heartbeats.

use ballast_monitor::admin::{Key, MonitorState, NewVolume, Order, Reply, Request};
use ballast_monitor::{Stored, check_replacement};
use bytes::Bytes;

use crate::consensus::{add, remove, volumes};
use crate::harness::Quorum;
use crate::{BACKUP, create, seconds};

const BATCH: usize = 1000;

/// Each batch adds about 70 KB to the log, and twice that to the state.
fn grow(quorum: &mut Quorum, batches: std::ops::Range<usize>) {
    for batch in batches {
        let name = |number| format!("{batch:030}-{number:030}");
        let volume = |number| NewVolume { name: name(number), size: 1 << 30, shared: false };
        let order = Order::CreateVolumes((0..BATCH).map(volume).collect());
        quorum.ask(1, Request::Order(order)).unwrap();
    }
}

fn large(seed: u64) -> Quorum {
    let mut quorum = Quorum::new(3, seed);
    grow(&mut quorum, 0..40);
    quorum.run(seconds(1));
    quorum
}

fn hold_jobs(quorum: &mut Quorum, is_held: bool) {
    quorum.seats.values_mut().for_each(|seat| seat.is_worker_busy = is_held);
}

fn back_up(quorum: &mut Quorum, at: u64) -> Bytes {
    let Ok(Reply::Backup(backup)) = quorum.ask(at, BACKUP) else { panic!() };
    backup
}

#[test]
fn orders_go_on_while_a_backup_is_made_and_it_lacks_none_from_before() {
    for at in 1..=3 {
        let mut quorum = large(50);
        let (leader, earlier) = (quorum.leader(), back_up(&mut quorum, at));
        hold_jobs(&mut quorum, true);
        quorum.ask(1, create("before")).unwrap();
        quorum.submit(at, Key(1), BACKUP);
        quorum.run(seconds(10));
        quorum.ask(1, create("meanwhile")).unwrap();
        assert!(quorum.answer(Key(1)).is_none(), "it was made between two heartbeats");

        hold_jobs(&mut quorum, false);
        quorum.run(seconds(1));
        let Some(Ok(Reply::Backup(backup))) = quorum.answer(Key(1)) else { panic!() };
        assert!(quorum.leader() == leader && check_replacement(&earlier, &backup).is_ok());
        let restored = Stored::restore(&backup, &quorum.config(1), &[], Default::default());
        let mut disks = [restored.unwrap().disk].into_iter();
        quorum.seats.values_mut().for_each(|seat| seat.disk = disks.next().unwrap_or_default());
        (1..=3).for_each(|id| quorum.start(id));
        quorum.run(seconds(5));
        assert!(volumes(&mut quorum, 1).unwrap().contains("before"));
    }
}

#[test]
fn they_go_on_while_the_log_is_folded_and_its_snapshot_lacks_none() {
    let mut quorum = large(51);
    hold_jobs(&mut quorum, true);
    let before = quorum.seat(1).disk.snapshot.len();
    grow(&mut quorum, 40..250);
    assert_eq!(quorum.seat(1).disk.snapshot.len(), before, "it was made between two heartbeats");

    hold_jobs(&mut quorum, false);
    quorum.run(seconds(1));
    quorum.ask(1, create("last")).unwrap();
    assert!(quorum.seats.values().all(|seat| seat.disk.log.len() < 10));
    (1..=3).for_each(|id| quorum.restart(id));
    quorum.run(seconds(3));
    assert_eq!(volumes(&mut quorum, 1).unwrap().len(), 250 * BATCH + 1);
}

#[test]
fn a_new_monitor_joins_once_a_snapshot_names_it_and_all_have_the_same_state() {
    let mut quorum = large(52);
    let leader = quorum.leader();
    hold_jobs(&mut quorum, true);
    add(&mut quorum, 4);
    quorum.run(seconds(5));
    quorum.ask(1, create("meanwhile")).unwrap();
    hold_jobs(&mut quorum, false);
    quorum.run(seconds(10));
    assert_eq!((quorum.state_of(4), quorum.leader()), (Some(MonitorState::Follower), leader));
    let backups = [1, 2, 3, 4].map(|at| back_up(&mut quorum, at));
    assert!(backups.iter().all(|it| *it == backups[0]));
}

#[test]
fn a_fold_that_the_leaders_snapshot_has_overtaken_is_dropped() {
    let mut quorum = large(53);
    let slow = (2..=3).find(|id| Some(*id) != quorum.leader()).unwrap();
    quorum.seat(slow).is_worker_busy = true;
    add(&mut quorum, 4);
    quorum.run(seconds(10));
    assert!(quorum.seat(slow).job.is_some());
    quorum.seat(slow).is_cut_off = true;
    quorum.ask(1, remove(4)).unwrap();
    quorum.run(seconds(3));
    quorum.seat(slow).is_cut_off = false;
    quorum.run(seconds(10));
    quorum.seat(slow).is_worker_busy = false;
    quorum.ask(1, create("last")).unwrap();
    assert!(back_up(&mut quorum, slow) == back_up(&mut quorum, 1));
}

#[test]
fn changes_of_members_outlive_a_crash_before_their_snapshot() {
    let mut quorum = large(54);
    hold_jobs(&mut quorum, true);
    add(&mut quorum, 4);
    quorum.run(seconds(2));
    quorum.ask(1, remove(3)).unwrap();
    quorum.ask(1, create("meanwhile")).unwrap();
    [1, 2, 4].into_iter().for_each(|id| quorum.restart(id));
    quorum.seat(3).monitor = None;
    hold_jobs(&mut quorum, false);
    quorum.run(seconds(20));

    // The new monitor's vote is needed now.
    quorum.seat(2).monitor = None;
    quorum.run(seconds(3));
    assert!(volumes(&mut quorum, 4).unwrap().contains("meanwhile"));
    assert!(back_up(&mut quorum, 1) == back_up(&mut quorum, 4));
}
