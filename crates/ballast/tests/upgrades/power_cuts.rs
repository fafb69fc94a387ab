//! The conversion of recorded monitors and disks, with the power cut at each of its steps.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;
use std::sync::LazyLock;
use std::time::Duration;

use ballast_map::{BLOCK_SIZE, Epoch, Format, Map, NodeId, Rewrite, Span};
use ballast_monitor::admin::{Key, Query, Reply, Request};
use ballast_monitor::{Inventory, Stored};
use ballast_store::device::Device;
use ballast_store::testing::SimDisk;
use ballast_store::{Config, ReadId, Segment, Store, Want};
use ballast_verify::cluster::output_of;
use ballast_wire::control::{FromNode, Heartbeat};
use ballast_wire::{Blocks, MapMessage, Message};
use bytes::Bytes;
use redb::{Database, ReadableTable, TableDefinition};
use tempfile::TempDir;

use crate::old_clusters::FOLDER;
use crate::quorum::Quorum;

const STEP: Duration = Duration::from_millis(5);
const MONITORS: [u64; 3] = [1, 2, 3];

struct Record(TempDir);

impl Record {
    fn unpack(name: &str) -> Self {
        let (dir, archive) =
            (tempfile::tempdir().unwrap(), format!("{FOLDER}/format-7/{name}.tar.xz"));
        output_of(Command::new("tar").args(["--no-same-owner", "-xf", &archive]).current_dir(&dir))
            .unwrap();
        Self(dir)
    }

    fn monitors(&self) -> [Stored; 3] {
        MONITORS.map(|id| {
            let path = self.0.path().join(format!("cluster/monitor-{}/monitor.redb", id - 1));
            let database = Database::open(path).unwrap();
            let transaction = database.begin_write().unwrap();
            let records =
                transaction.open_table(TableDefinition::<&str, &[u8]>::new("records")).unwrap();
            let record = |key| Bytes::copy_from_slice(records.get(key).unwrap().unwrap().value());
            let log = transaction.open_table(TableDefinition::<u64, &[u8]>::new("log")).unwrap();
            let log = log.iter().unwrap().map(Result::unwrap);
            let log =
                log.map(|(index, entry)| (index.value(), Bytes::copy_from_slice(entry.value())));
            Stored {
                promises: record("promises"),
                snapshot: record("snapshot"),
                log: log.collect(),
            }
        })
    }

    fn disk(&self, node: usize) -> SimDisk {
        let bytes = fs::read(self.0.path().join(format!("cluster/node-{node}.disk"))).unwrap();
        let mut disk = SimDisk::with_sectors(bytes.len() as u64, 512);
        for (offset, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
            if block != [0; BLOCK_SIZE] {
                disk.write(offset, block).unwrap();
            }
        }
        disk.flush().unwrap();
        disk
    }
}

/// None of them has been started.
fn seated(disks: &[Stored; 3], seed: u64) -> Quorum {
    let mut quorum = Quorum::new(0, seed);
    quorum.founders = 3;
    MONITORS.into_iter().zip(disks).for_each(|(id, disk)| quorum.seat(id).disk = disk.clone());
    quorum
}

fn formats_on(disk: &Stored) -> BTreeSet<Format> {
    let records = [&disk.promises, &disk.snapshot].into_iter().chain(disk.log.values());
    records.map(|record| Format(record[0])).collect()
}

/// The old program looks only at the promises, and must then refuse whatever it cannot read.
fn step(quorum: &mut Quorum) {
    quorum.run(STEP);
    for disk in quorum.seats.values().map(|seat| &seat.disk) {
        assert_eq!(formats_on(disk).last(), Some(&Format(disk.promises[0])));
    }
}

/// The map as the first leader has it.
fn elect(quorum: &mut Quorum) -> Map {
    for _ in 0..2000 {
        if let Some(id) = quorum.leader() {
            return quorum.seat(id).monitor.as_ref().unwrap().map().clone();
        }
        step(quorum);
    }
    panic!("no monitor has come to lead");
}

/// The first words of the nodes of the crashed cluster, by which they vouch for its monitors.
static VOUCHERS: LazyLock<[(NodeId, MapMessage); 4]> = LazyLock::new(|| {
    let record = Record::unpack("crashed");
    [0, 1, 2, 3].map(|node| {
        let store = open(&mut record.disk(node));
        let seen = store.signature().unwrap().clone();
        (store.label().node, MapMessage::Subscribe { have: Epoch(0), lost: false, seen })
    })
});

fn vouch(quorum: &mut Quorum) {
    let Some(leader) = quorum.leader() else { return };
    for (node, message) in VOUCHERS.clone() {
        let incarnation =
            quorum.seat(leader).monitor.as_ref().unwrap().map().nodes[&node].incarnation;
        let heartbeat = FromNode::Heartbeat(Heartbeat { incarnation, ..Heartbeat::default() });
        quorum.deliver(leader, node.into(), Message::Map(message));
        quorum.deliver(leader, node.into(), Message::FromNode(heartbeat));
    }
}

fn volumes(quorum: &mut Quorum, at: u64) -> BTreeSet<String> {
    let key = Key(quorum.random().into());
    quorum.submit(at, key, Request::Query(Query::Volumes));
    let answer = loop {
        vouch(quorum);
        quorum.run(STEP * 20);
        if let Some(answer) = quorum.answer(key) {
            break answer;
        }
    };
    let Ok(Reply::Volumes(volumes)) = answer else { panic!("{answer:?}") };
    volumes.into_iter().map(|volume| volume.name).collect()
}

fn assert_all_converted(quorum: &mut Quorum) {
    (0..200).for_each(|_| step(quorum));
    for seat in quorum.seats.values() {
        assert_eq!(formats_on(&seat.disk), [Format::OLDEST].into());
    }
}

#[test]
fn a_monitor_without_a_quorum_keeps_its_log_and_writes_only_format_7() {
    let disks = Record::unpack("crashed").monitors();
    for (id, recorded) in MONITORS.into_iter().zip(&disks) {
        let mut quorum = seated(&disks, id);
        quorum.start(id);
        quorum.run(Duration::from_secs(30));
        let disk = &quorum.seat(id).disk;
        assert_eq!(formats_on(disk), [Format::FROZEN].into());
        assert_eq!((&disk.snapshot, &disk.log), (&recorded.snapshot, &recorded.log));
    }
}

#[test]
fn monitors_convert_to_the_same_groups_at_whichever_step_their_power_is_cut() {
    let disks = Record::unpack("crashed").monitors();
    let begin = |seed| {
        let mut quorum = seated(&disks, seed);
        MONITORS.into_iter().for_each(|id| quorum.start(id));
        quorum
    };
    let mut undisturbed = begin(0);
    let expected = elect(&mut undisturbed);
    let steps = undisturbed.now.0 - seated(&disks, 0).now.0;
    let steps = steps / u64::try_from(STEP.as_nanos()).unwrap() + 20;
    let mut names = volumes(&mut undisturbed, 1);
    names.remove("uncommitted");
    assert!(names.contains("plain") && expected.groups.iter().any(|it| it.acting.len() == 2));

    let mut mixtures = BTreeSet::new();
    for victims in [&MONITORS[..], &[1], &[2], &[3]] {
        for moment in 0..steps {
            let mut quorum = begin(moment % 4);
            (0..moment).for_each(|_| step(&mut quorum));
            mixtures.extend(quorum.seats.values().map(|seat| formats_on(&seat.disk)));
            victims.iter().for_each(|id| quorum.start(*id));
            let map = elect(&mut quorum);
            assert!(map.groups == expected.groups && map.frozen == expected.frozen, "at {moment}");
            assert!(volumes(&mut quorum, 1).is_superset(&names));
            assert_all_converted(&mut quorum);
        }
    }
    assert_eq!(mixtures.len(), 5, "some disk was cut off before, during and after each step");
}

/// In the record, one monitor has an entry that the others lack.
#[test]
fn raft_decides_whether_an_uncommitted_entry_of_format_7_counts() {
    let disks = Record::unpack("crashed").monitors();
    let mut fates = BTreeSet::new();
    for away in MONITORS {
        let mut quorum = seated(&disks, away);
        let present: Vec<_> = MONITORS.into_iter().filter(|id| *id != away).collect();
        present.iter().for_each(|id| quorum.start(*id));
        quorum.run(Duration::from_secs(2));
        quorum.ask(present[0], Request::DeclareMonitorLost(away.to_string())).unwrap();
        elect(&mut quorum);
        let names = volumes(&mut quorum, present[0]);
        quorum.start(away);
        assert_all_converted(&mut quorum);
        quorum.kill(present[0]);
        elect(&mut quorum);
        assert_eq!(volumes(&mut quorum, away), names);
        fates.insert(names.contains("uncommitted"));
    }
    assert_eq!(fates.len(), 2);
}

#[test]
fn converted_monitors_agree_with_the_tallies_and_signatures_on_old_disks() {
    let record = Record::unpack("restored");
    let mut quorum = seated(&record.monitors(), 0);
    MONITORS.into_iter().for_each(|id| quorum.start(id));
    let map = elect(&mut quorum);
    assert_eq!(map.tally().restores(), 2);
    for node in 0..4 {
        let text = fs::read(record.0.path().join(format!("inventory-{node}"))).unwrap();
        assert_eq!(serde_json::from_slice::<Inventory>(&text).unwrap().recall.until, map.tally());
        let store = open(&mut record.disk(node));
        assert_eq!(store.deletions().1.until, map.tally());
        let signature = store.signature().unwrap();
        assert!(signature.is_genuine(&map) && signature.reach().epoch < map.epoch);
    }
}

fn open(disk: &mut SimDisk) -> Store {
    let config = Config::for_disk(disk.size());
    Store::open(disk, &config).unwrap()
}

/// Returns false if the store wants nothing of the disk.
fn complete_one(store: &mut Store, disk: &mut SimDisk) -> bool {
    std::iter::from_fn(|| store.poll_io()).for_each(|io| disk.submit(io));
    let first = disk.in_flight().next();
    first.inspect(|id| store.handle_io(*id, disk.complete(*id))).is_some()
}

/// Each stored segment, and all else that must survive.
fn contents(store: &mut Store, disk: &mut SimDisk) -> (BTreeMap<String, Blocks>, String) {
    let mut segments = BTreeMap::new();
    let chunks = store.groups().flat_map(|group| store.chunks(group, None));
    for (key, version) in chunks.collect::<Vec<_>>() {
        for (number, _) in (0..).zip(store.segments(key)).filter(|(_, it)| *it != Segment::Absent) {
            store.read(ReadId(0), key, Span::segment(number), Want::Data);
            let blocks = loop {
                match store.poll_read() {
                    Some((_, blocks)) => break blocks,
                    None => assert!(complete_one(store, disk)),
                }
            };
            segments.insert(format!("{key:?} {version:?} {number}"), blocks);
        }
    }
    let logs = store.groups().filter_map(|group| Some((group, store.log(group)?)));
    let logs: Vec<_> =
        logs.map(|(group, log)| (group, log.state, log.commit, log.last())).collect();
    let notes = (store.rewrites(), store.deletions(), store.signature(), store.was_damaged());
    (segments, format!("{logs:?} {notes:?}"))
}

#[test]
fn a_disk_loses_nothing_at_whichever_step_of_its_conversion_the_power_is_cut() {
    let recorded = Record::unpack("crashed").disk(0);
    let mut disk = recorded.clone();
    let expected = contents(&mut open(&mut disk), &mut disk);
    assert!(expected.0.len() > 20);
    let mut found = BTreeSet::new();
    for moment in 0.. {
        let mut disk = recorded.clone();
        let mut store = open(&mut disk);
        assert_eq!(store.format_in_use(), Format::FROZEN, "opening converts nothing");
        store.use_format(Format::OLDEST);
        (0..moment).for_each(|_| _ = complete_one(&mut store, &mut disk));
        std::iter::from_fn(|| store.poll_io()).for_each(|io| disk.submit(io));
        let is_done = store.format_in_use() == Format::OLDEST;
        for seed in 0..3 {
            let mut disk = disk.clone();
            disk.power_cut(moment * 3 + seed);
            let mut store = open(&mut disk);
            assert!(!is_done || store.format_in_use() == Format::OLDEST);
            found.insert(store.format_in_use());
            assert!(contents(&mut store, &mut disk) == expected, "at {moment}, seed {seed}");
        }
        if is_done {
            println!("the conversion took {moment} operations");
            break;
        }
    }
    assert_eq!(found.len(), 2);
}

#[test]
fn a_disk_says_that_it_has_a_new_format_before_it_holds_any_record_of_that() {
    let mut recorded = Record::unpack("crashed").disk(0);
    let mut store = open(&mut recorded);
    store.use_format(Format::OLDEST);
    while complete_one(&mut store, &mut recorded) {}
    let note = |store: &mut Store, epoch, rewrite| {
        let mut rewrites = store.rewrites().clone();
        rewrites.insert(Epoch(u64::MAX - epoch), rewrite);
        store.keep_rewrites(&rewrites);
    };
    let has_it = |store: &Store| store.rewrites().iter().any(|it| it == Rewrite::ManyNamed);
    // The order comes at each step of a checkpoint, and the power is cut at each step after that.
    for (before, after) in (0..12).flat_map(|before| (0..=20).map(move |after| (before, after))) {
        let mut disk = recorded.clone();
        let mut store = open(&mut disk);
        note(&mut store, 1, Rewrite::GivenUp(Epoch(1)));
        store.checkpoint();
        (0..before).for_each(|_| _ = complete_one(&mut store, &mut disk));
        store.use_format(Format::NEWEST);
        note(&mut store, 0, Rewrite::ManyNamed);
        (0..after).for_each(|_| _ = complete_one(&mut store, &mut disk));
        std::iter::from_fn(|| store.poll_io()).for_each(|io| disk.submit(io));
        disk.power_cut(before * 100 + after);
        let store = open(&mut disk);
        assert!(!has_it(&store) || store.format_in_use() == Format::NEWEST, "{before}, {after}");
        assert!(!store.was_damaged() && (has_it(&store) || after < 20), "{before}, {after}");
    }
}
