//! Snapshots of a database's two disks, which it writes through two gateways all the while.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use ballast_verify::cluster::{Cluster, Options};
use ballast_verify::nbd::{Command, Connection};
use serde_json::Value;

use crate::{MIB, eventually, options, refused};

const DISKS: [&str; 2] = ["log", "table"];

/// Writes each row's number to the log, and then to the table.
#[derive(Default)]
struct Database {
    committed: AtomicU64,
    must_stop: AtomicBool,
}

struct Running<'a>(&'a Database);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.must_stop.store(true, Ordering::SeqCst);
    }
}

impl Database {
    /// Returns how long its slowest write took.
    fn run(&self, mut disks: [Connection<()>; 2]) -> Duration {
        let mut longest = Duration::ZERO;
        while !self.must_stop.load(Ordering::SeqCst) {
            let row = self.rows() + 1;
            for disk in &mut disks {
                let began = Instant::now();
                disk.exchange(Command::Write, 0, &mut row.to_le_bytes().repeat(512))
                    .unwrap()
                    .unwrap();
                longest = longest.max(began.elapsed());
            }
            self.committed.store(row, Ordering::SeqCst);
        }
        longest
    }

    fn rows(&self) -> u64 {
        self.committed.load(Ordering::SeqCst)
    }

    fn assert_goes_on(&self) {
        let before = self.rows();
        eventually("the database commits", || (self.rows() > before + 2).then_some(()));
    }
}

fn under_a_database(test: impl FnOnce(&Cluster, &Database)) {
    let cluster = Options { gateways: 3, ..options() }.start().unwrap();
    let disks = [0, 1].map(|gateway| {
        cluster.create_volume(DISKS[gateway], 4 * MIB).unwrap();
        Connection::open(&cluster.uri(gateway, DISKS[gateway])).unwrap()
    });
    let database = Database::default();
    thread::scope(|scope| {
        let (running, writer) = (Running(&database), scope.spawn(|| database.run(disks)));
        database.assert_goes_on();
        test(&cluster, &database);
        drop(running);
        println!("the slowest write took {:?}", writer.join().unwrap());
    });
}

fn take_and_check(cluster: &Cluster, database: &Database, name: &str) {
    let before = database.rows();
    cluster.run(&format!("snapshot create log@{name} table@{name}")).unwrap();
    let after = database.rows();
    let [log, table] = last_rows(cluster, name);
    assert!(before <= table && log <= after + 1, "{before} {table} {log} {after}");
}

/// Of the two snapshots with this name, which must be of one moment.
fn last_rows(cluster: &Cluster, name: &str) -> [u64; 2] {
    let [log, table] = DISKS.map(|disk| {
        let mut snapshot = Connection::open(&cluster.uri(0, &format!("{disk}@{name}"))).unwrap();
        let mut block = [0; 4096];
        snapshot.exchange(Command::Read, 0, &mut block).unwrap().unwrap();
        u64::from_le_bytes(*block.first_chunk().unwrap())
    });
    assert!(log == table || log == table + 1, "the log has row {log}, and the table row {table}");
    [log, table]
}

fn assert_none_was_taken(cluster: &Cluster) {
    for disk in ["log", "table", "spare"] {
        let list = || cluster.json::<Vec<Value>>(&format!("snapshot list {disk}")).ok();
        assert_eq!(eventually("the monitors answer", list), [] as [Value; 0]);
    }
}

/// A third volume, which is open on a gateway that has just been paused.
fn silent_spare(cluster: &Cluster) -> Connection<()> {
    cluster.create_volume("spare", 4 * MIB).unwrap();
    let spare = Connection::open(&cluster.uri(2, "spare")).unwrap();
    cluster.pause("gateway-2").unwrap();
    spare
}

#[test]
fn the_snapshot_of_a_table_is_never_ahead_of_the_snapshot_of_its_log() {
    under_a_database(|cluster, database| {
        (0..30).for_each(|name| take_and_check(cluster, database, &name.to_string()));
        refused(&mut cluster.command("snapshot create log@new table@0"), "table@0 already exists");
        refused(&mut cluster.command("snapshot create log@new log@other"), "named twice");
        take_and_check(cluster, database, "new");
    });
}

#[test]
fn a_paused_gateway_fails_all_the_snapshots_and_the_database_goes_on() {
    under_a_database(|cluster, database| {
        let _spare = silent_spare(cluster);
        let mut order = cluster.command("snapshot create log@s table@s spare@s");
        refused(&mut order, "no snapshot was taken: gateway-2");
        database.assert_goes_on();
        assert_none_was_taken(cluster);
        take_and_check(cluster, database, "s");
    });
}

#[test]
fn a_database_goes_on_when_every_monitor_dies_during_its_snapshot() {
    under_a_database(|cluster, database| {
        let (_spare, monitors) = (silent_spare(cluster), cluster.names("monitor"));
        let mut order = cluster.command("snapshot create log@s table@s spare@s").spawn().unwrap();
        eventually("the writes pause", || {
            let before = database.rows();
            let is_ordered = cluster.run("events").unwrap().contains("ordered together");
            thread::sleep(Duration::from_millis(200));
            (is_ordered && database.rows() == before).then_some(())
        });
        cluster.strike(&monitors).unwrap();
        cluster.resume("gateway-2").unwrap();
        database.assert_goes_on();
        assert!(cluster.log("gateway-0").contains("a snapshot that took too long will fail"));
        monitors.iter().for_each(|monitor| cluster.restart(monitor).unwrap());
        assert!(!order.wait().unwrap().success());
        let is_given_up = |events: &String| events.contains("no snapshot was taken");
        eventually("the snapshots are given up", || cluster.run("events").ok().filter(is_given_up));
        assert_none_was_taken(cluster);
        take_and_check(cluster, database, "s");
    });
}
