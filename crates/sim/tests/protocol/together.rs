//! Snapshots that are taken together are of one moment, are all made or none, and stop no volume for long.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, Peer, Time, mix};
use ballast_monitor::admin::{
    Answer, AttachMode, Error, Key, NewSnapshot, Order, Query, Reply, Request, VolumeOrder,
};
use ballast_sim::check::{Intent, RequestNumber};
use ballast_sim::world::{
    Cluster, Connection, ConnectionState, Cut, Route, Spec, gateway, micros, millis, seconds,
};

use crate::script::block;

fn snapshots(names: &[impl AsRef<str>]) -> Request {
    let parts = names.iter().map(|it| it.as_ref().split_once('@').unwrap());
    let all = parts.map(|(volume, name)| NewSnapshot { volume: volume.into(), name: name.into() });
    Request::Order(Order::CreateSnapshots(all.collect()))
}

/// The volumes `v0`, `v1` and so on, dealt round two gateways. A third reads the snapshots.
struct Guest {
    cluster: Cluster,
    disks: Vec<Connection>,
    /// With their disks. Each was sent after the one before had been acknowledged.
    writes: Vec<(usize, RequestNumber)>,
}

struct Taking {
    key: Key,
    since: Time,
    names: Vec<String>,
}

impl Guest {
    fn new(disks: u32, seed: u64) -> Self {
        let spec = Spec { seed, nodes: 4, gateways: 3, max_copies_per_node: 4, ..Spec::default() };
        let mut cluster = Cluster::serving(spec);
        let open = |number| {
            cluster.create_volume(&format!("v{number}"), CHUNK_SIZE, false);
            cluster.open(gateway(number % 2), &format!("v{number}"))
        };
        let disks = (0..disks).map(open).collect();
        cluster.run_for(millis(300));
        Self { cluster, disks, writes: Vec::new() }
    }

    fn is_waiting(&self) -> bool {
        self.writes.last().is_some_and(|(_, it)| self.cluster.history.request(*it).done().is_none())
    }

    fn send(&mut self, disk: usize) {
        assert!(!self.is_waiting());
        self.writes.push((disk, self.cluster.submit(self.disks[disk], Intent::Write, block(0, 0))));
    }

    fn write(&mut self, disk: usize) {
        self.send(disk);
        let (_, write) = *self.writes.last().unwrap();
        assert!(
            self.cluster.run_until(seconds(3), |it| it.history.request(write).done().is_some())
        );
    }

    /// Writes to each disk in turn, for a moment.
    fn work(&mut self) {
        let disk = self.writes.len() % self.disks.len();
        if !self.is_waiting() && *self.cluster.state_of(self.disks[disk]) == ConnectionState::Open {
            self.send(disk);
        }
        self.cluster.run_for(micros(200));
    }

    fn longest_write(&self) -> Duration {
        let writes = self.writes.iter().map(|(_, it)| self.cluster.history.request(*it));
        writes.map(|it| it.done().unwrap_or(self.cluster.now()) - it.start).max().unwrap()
    }

    fn begin(&mut self, name: &str) -> Taking {
        let names: Vec<_> = (0..self.disks.len()).map(|it| format!("v{it}@{name}")).collect();
        let leader = self.cluster.leader().expect("there is a leader");
        let key = self.cluster.send_admin(leader, snapshots(&names));
        Taking { key, since: self.cluster.now(), names }
    }

    /// Repeats the order until the monitors say what became of it.
    fn finish(&mut self, taking: &Taking, mut meanwhile: impl FnMut(&mut Self)) -> Answer {
        let mut last_sent = taking.since;
        loop {
            meanwhile(self);
            let now = self.cluster.now();
            assert!(now - taking.since < seconds(60), "the order is never answered");
            match (self.cluster.answer(taking.key), self.cluster.leader()) {
                (None | Some(Err(Error::NoQuorum)), Some(leader))
                    if now - last_sent > seconds(1) =>
                {
                    last_sent = now;
                    self.cluster.repeat_admin(leader, taking.key, snapshots(&taking.names));
                }
                (None | Some(Err(Error::NoQuorum)), _) => {}
                (Some(answer), _) => return answer,
            }
        }
    }

    fn rest(&mut self) {
        self.cluster.run_for(millis(1));
    }

    fn exists(&mut self, snapshot: &str) -> bool {
        let (volume, name) = snapshot.split_once('@').unwrap();
        match self.cluster.ask(Request::Query(Query::Snapshots { volume: volume.into() })) {
            Ok(Reply::Snapshots(all)) => all.iter().any(|it| it.name == name),
            Err(Error::NotFound(_)) => false,
            other => panic!("{other:?}"),
        }
    }

    /// They all exist or none does, and together they hold every write up to some point and none after.
    fn check(&mut self, taking: &Taking, answer: &Answer) {
        let (taken, mut seen) = (taking.since..self.cluster.now(), Vec::new());
        for name in &taking.names {
            assert_eq!(self.exists(name), answer.is_ok(), "{name}, after {answer:?}");
            if answer.is_ok() {
                self.cluster.history.genealogy.note_snapshot(name, taken.clone());
                let reader = self.cluster.open(gateway(2), name);
                seen.push(self.cluster.perform(reader, Intent::Read, block(0, 0)).seen[0]);
                self.cluster.hang_up(reader);
            }
        }
        let stamp = |write: &(_, _)| self.cluster.history.request(write.1).stamp();
        let place = |seen| self.writes.iter().position(|write| stamp(write) == Some(seen));
        let places: Vec<_> = seen.into_iter().map(place).collect();
        let before = &self.writes[..places.iter().flatten().max().map_or(0, |last| last + 1)];
        for (disk, place) in places.iter().enumerate() {
            let expected = before.iter().rposition(|write| write.0 == disk);
            assert_eq!(*place, expected, "the snapshots are of different moments: {places:?}");
        }
    }

    /// Mends every cut, and returns what became of the order once that has been checked.
    fn conclude(&mut self, taking: &Taking) -> Answer {
        self.cluster.mend_all();
        let answer = self.finish(taking, Self::rest);
        self.check(taking, &answer);
        self.cluster.history.check();
        answer
    }

    /// Gateway 0 pauses, and gateway 1 hears nothing of it.
    fn begin_unheard(&mut self) -> Taking {
        self.cluster.cut(Route::towards(gateway(1)).only("Changed"), Cut::Drops);
        let taking = self.begin("s");
        self.cluster.run_for(millis(50));
        taking
    }

    fn all_monitors(&mut self, act: impl Fn(&mut Cluster, Peer)) {
        for monitor in self.cluster.monitors().collect::<Vec<_>>() {
            act(&mut self.cluster, monitor.into());
        }
    }
}

#[test]
fn up_to_64_busy_volumes_are_taken_at_one_moment_and_no_write_waits_20_ms() {
    for disks in [2, 8, 64] {
        let mut guest = Guest::new(disks, 0);
        for name in ["1", "2", "3", "4", "5"] {
            (0..200).for_each(|_| guest.work());
            let taking = guest.begin(name);
            let answer = guest.finish(&taking, Guest::work);
            assert_eq!(answer, Ok(Reply::Done));
            guest.check(&taking, &answer);
        }
        guest.cluster.history.check();
        println!("{disks} volumes: the longest write took {:?}", guest.longest_write());
        assert!(guest.longest_write() < millis(20));
    }
}

#[test]
fn no_volume_takes_a_write_until_the_holders_of_all_have_paused() {
    let mut guest = Guest::new(2, 0);
    let taking = guest.begin_unheard();
    guest.send(0);
    guest.cluster.run_for(millis(50));
    if !guest.is_waiting() {
        guest.write(1);
    }
    assert_eq!(guest.conclude(&taking), Ok(Reply::Done));
}

#[test]
fn a_silent_gateway_fails_all_the_snapshots_and_the_other_volumes_go_on() {
    let mut guest = Guest::new(2, 0);
    let taking = guest.begin_unheard();
    guest.write(0);
    let why = guest.conclude(&taking).unwrap_err().to_string();
    assert!(why.contains("no snapshot was taken: gateway-1 did not answer"), "{why}");
    let again = guest.begin("s");
    assert_eq!(guest.conclude(&again), Ok(Reply::Done));
}

#[test]
fn nobody_pauses_for_a_gateway_that_has_long_been_silent() {
    let mut guest = Guest::new(2, 0);
    guest.write(1);
    guest.cluster.power_off(gateway(1));
    guest.cluster.run_for(seconds(4));
    let taking = guest.begin("s");
    let answer = guest.finish(&taking, |guest| guest.write(0));
    assert_eq!(answer, Ok(Reply::Done));
    guest.check(&taking, &answer);
    assert!(guest.longest_write() < millis(20), "{:?}", guest.longest_write());
}

/// The monitors all die during the pause. One volume resumes, and the other then takes a write before
/// it has heard of the snapshot. The next leader knows nothing of how long that has taken.
fn resume_without_monitors(then: impl FnOnce(&mut Guest)) {
    let mut guest = Guest::new(2, 0);
    let taking = guest.begin_unheard();
    guest.all_monitors(Cluster::kill);
    guest.write(0);
    guest.write(1);
    then(&mut guest);
    guest.all_monitors(Cluster::start);
    assert!(matches!(guest.conclude(&taking), Err(Error::Refused(_))));
    let again = guest.begin("s");
    assert_eq!(guest.conclude(&again), Ok(Reply::Done));
}

#[test]
fn a_lost_quorum_stops_no_volume_and_the_snapshots_then_fail() {
    resume_without_monitors(|_| {});
}

#[test]
fn snapshots_fail_though_the_volume_that_resumed_has_been_closed() {
    resume_without_monitors(|guest| guest.cluster.hang_up(guest.disks[0]));
}

#[test]
fn snapshots_fail_though_the_gateway_that_resumed_has_been_restarted() {
    resume_without_monitors(|guest| {
        guest.cluster.kill(gateway(0));
        guest.cluster.start(gateway(0));
    });
}

#[test]
fn a_volume_that_is_closed_during_the_pause_does_not_fail_the_snapshots() {
    let mut guest = Guest::new(2, 0);
    guest.write(0);
    let taking = guest.begin_unheard();
    guest.cluster.hang_up(guest.disks[0]);
    guest.write(1);
    assert_eq!(guest.conclude(&taking), Ok(Reply::Done));
}

#[test]
fn deleting_one_of_the_volumes_gives_up_the_snapshots_of_all() {
    let mut guest = Guest::new(3, 0);
    guest.cluster.hang_up(guest.disks[2]);
    let taking = guest.begin_unheard();
    guest.cluster.order(Order::Volume { name: "v2".into(), order: VolumeOrder::Delete });
    guest.write(0);
    assert!(guest.longest_write() < millis(20));
    assert!(guest.conclude(&taking).unwrap_err().to_string().contains("was deleted"));
}

#[test]
fn a_restore_from_the_middle_of_a_pause_takes_none_and_keeps_every_write() {
    let mut guest = Guest::new(2, 0);
    guest.write(0);
    let taking = guest.begin_unheard();
    let backup = guest.cluster.ask(Request::Query(Query::Backup { even_if_outdated: false }));
    let Ok(Reply::Backup(backup)) = backup else { panic!("{backup:?}") };
    assert_eq!(guest.conclude(&taking), Ok(Reply::Done));
    (0..2).for_each(|disk| guest.write(disk));
    guest.disks.clone().into_iter().for_each(|disk| guest.cluster.hang_up(disk));
    guest.cluster.run_for(seconds(1));

    guest.cluster.restore(&backup).unwrap();
    guest.cluster.run_for(seconds(10));
    assert!(!guest.exists("v0@s") && !guest.exists("v1@s"));
    guest.disks = [0, 1].map(|at| guest.cluster.open(gateway(at), &format!("v{at}"))).into();
    // They must hold the two writes that followed the forgotten snapshots.
    let again = guest.begin("t");
    assert_eq!(guest.conclude(&again), Ok(Reply::Done));
}

#[test]
fn an_order_with_one_bad_snapshot_takes_none_and_ends_no_gateway() {
    let mut guest = Guest::new(2, 0);
    guest.cluster.ask(snapshots(&["v1@old"])).unwrap();
    guest.cluster.pause(gateway(0));
    guest.cluster.run_for(seconds(6));
    for (names, why) in [
        (&["v0@s", "v9@s"][..], "v9"),
        (&["v0@s", "v1@old"], "v1@old"),
        (&["v0@s", "v1@a b"], "name"),
        (&["v0@s", "v0@t"], "v0 is named twice"),
        (&["v0@s"; 65], "1 to 64"),
        (&[], "1 to 64"),
    ] {
        let error = guest.cluster.ask(snapshots(names)).unwrap_err().to_string();
        assert!(error.contains(why) && !guest.exists("v0@s"), "{error}");
    }
    guest.cluster.resume(gateway(0));
    guest.write(0);
}

/// Each fault strikes at each stage of the order, and lasts either less or longer than any deadline.
#[test]
fn snapshots_are_all_of_one_moment_or_all_missing_whatever_fails_meanwhile() {
    let mut outcomes = [0, 0];
    for seed in 0..160 {
        let dice = mix(seed).to_le_bytes().map(u64::from);
        let mut guest = Guest::new(3, seed);
        (0..20).for_each(|_| guest.work());
        let (leader, victim) = (guest.cluster.leader().unwrap(), gateway((dice[0] % 2).exact()));
        let node = guest.cluster.map().groups[0].primary();
        if dice[1] % 2 == 0 {
            guest.cluster.cut(Route::towards(gateway(1)).only("Changed"), Cut::Holds);
        }
        let taking = guest.begin("s");
        (0..dice[2] % 16).for_each(|_| guest.work());
        match seed % 8 {
            0 => guest.cluster.kill(leader),
            1 => guest.all_monitors(Cluster::power_off),
            2 => guest.all_monitors(Cluster::pause),
            3 => guest.cluster.kill(victim),
            4 => guest.cluster.kill(node),
            5 => guest.cluster.cut(Route::out_of(victim).only("Heeded"), Cut::Holds),
            6 => guest.cluster.cut(Route::towards(victim).only("Changed"), Cut::Drops),
            _ => guest.cluster.cut(Route::out_of(leader), Cut::Holds),
        }
        for _ in 0..[10, 150, 280, 400][(dice[3] % 4).exact::<usize>()] {
            guest.work();
            guest.cluster.run_for(millis(10));
        }
        for peer in guest.cluster.peers().collect::<Vec<_>>() {
            guest.cluster.start(peer);
            guest.cluster.resume(peer);
        }
        println!("seed {seed}");
        outcomes[usize::from(guest.conclude(&taking).is_ok())] += 1;
        // A write that dies with its gateway is never answered.
        assert!(seed % 8 == 3 || guest.longest_write() < seconds(3), "{:?}", guest.longest_write());
    }
    println!("failed and taken: {outcomes:?}");
    assert!(outcomes.iter().all(|count| *count >= 20), "{outcomes:?}");
}

/// A sharer that has not heard of a snapshot writes the old layer, which a write to the new one would hide.
fn sharers_write_in_turn(meanwhile: impl FnOnce(&mut Guest)) {
    let mut guest = Guest::new(0, 0);
    guest.cluster.create_volume("shared", CHUNK_SIZE, true);
    guest.cluster.create_volume("other", CHUNK_SIZE, false);
    guest.disks = [0, 1].map(|at| guest.cluster.open(gateway(at), "shared")).into();
    (0..2).for_each(|disk| guest.write(disk));
    guest.cluster.cut(Route::towards(gateway(1)).only("Changed"), Cut::Drops);
    let leader = guest.cluster.leader().unwrap();
    guest.cluster.send_admin(leader, snapshots(&["shared@s", "other@s"]));
    guest.cluster.run_for(millis(50));
    meanwhile(&mut guest);
    for disk in guest.disks.clone() {
        guest.cluster.submit(disk, Intent::Write, block(0, 0));
        guest.cluster.run_for(seconds(3));
    }
    guest.all_monitors(Cluster::start);
    guest.cluster.mend_all();
    guest.cluster.run_for(seconds(10));
    guest.cluster.perform(guest.disks[0], Intent::Read, block(0, 0));
    guest.cluster.history.check();
}

#[test]
fn a_sharer_does_not_resume_above_one_that_has_not_heard_of_the_snapshot() {
    sharers_write_in_turn(|guest| guest.all_monitors(Cluster::kill));
}

#[test]
fn nor_does_it_once_the_leader_has_given_the_snapshot_up() {
    sharers_write_in_turn(|_| {});
}

/// The target has not heard of the new layer, so it would read from beneath it once the guest had moved.
#[test]
fn nor_does_a_writer_beside_a_migrations_target() {
    let mut guest = Guest::new(0, 0);
    guest.cluster.create_volume("moving", CHUNK_SIZE, false);
    let mut open = |at, holder: &str, mode| {
        let order = VolumeOrder::Attach { holder: holder.into(), mode };
        let answer =
            guest.cluster.ask(Request::Order(Order::Volume { name: "moving".into(), order }));
        let Ok(Reply::Attached { export }) = answer else { panic!("{answer:?}") };
        guest.cluster.open(gateway(at), &export)
    };
    let source = open(0, "source", AttachMode::Plain);
    let target = open(1, "target", AttachMode::Migrating);
    guest.disks = vec![source];
    guest.write(0);
    guest.cluster.cut(Route::towards(gateway(1)).only("Changed"), Cut::Drops);
    let leader = guest.cluster.leader().unwrap();
    guest.cluster.send_admin(leader, snapshots(&["moving@s"]));
    guest.cluster.run_for(millis(50));
    guest.all_monitors(Cluster::kill);
    guest.send(0);
    guest.cluster.run_for(seconds(3));
    assert!(guest.cluster.perform(target, Intent::Read, block(0, 0)).done().is_some());
    guest.cluster.history.check();
    assert!(guest.is_waiting(), "the snapshot has paused no write");

    guest.all_monitors(Cluster::start);
    guest.cluster.mend_all();
    guest.cluster.run_for(seconds(10));
    assert!(!guest.is_waiting());
    guest.cluster.perform(target, Intent::Read, block(0, 0));
    guest.cluster.history.check();
}
