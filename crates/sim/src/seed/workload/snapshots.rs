//! An operator who snapshots, clones, flattens, rolls back and deletes while the guests work.
//!
//! Each order is repeated under one key until it is answered, so the model always learns what
//! became of it. Each snapshot is read again and again, on any gateway.

use std::collections::BTreeSet;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::Time;
use ballast_monitor::admin::{
    Answer, Error, Extent, Key, NewSnapshot, Order, Query, Reply, Request, SnapshotOrder,
    VolumeOrder,
};

use super::{Volume, Workload};
use crate::check::{Intent, volume_of};
use crate::world::{Cluster, Connection, ConnectionState, Route, gateway, millis};

/// Over all volumes.
const MAX_SNAPSHOTS: usize = 5;
const MAX_VOLUMES: usize = 4;
const MAX_READERS: usize = 3;
const REPEAT_AFTER: Duration = millis(700);

/// The messages of a snapshot's delicate moments.
const DELICATE: [&str; 6] = ["Changed", "Heeded", "Overlay", "Reclaimed", "Flattening", "Census"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Deed {
    Create,
    Read,
    Delete,
    Clone,
    Flatten,
    Rollback,
    Diff,
    DeleteVolume,
    /// It takes the place of some other deeds, where there are pools.
    Move,
}

impl Deed {
    pub const ALL: [(Self, u64); 6] = [
        (Self::Delete, 3),
        (Self::Clone, 2),
        (Self::Flatten, 1),
        (Self::Rollback, 2),
        (Self::Diff, 1),
        (Self::DeleteVolume, 1),
    ];
}

#[derive(Default)]
pub struct Archive {
    /// Those that have been taken, and are not known to be deleted.
    pub snapshots: BTreeSet<String>,
    readers: Vec<Connection>,
    unanswered: Vec<Unanswered>,
    /// What has been carried out, for the report.
    pub done: Vec<Deed>,
}

struct Unanswered {
    deed: Deed,
    snapshot: String,
    key: Key,
    request: Request,
    first_sent: Time,
    last_sent: Time,
}

impl Unanswered {
    fn concerns(&self, volume: &str) -> bool {
        let joint = joint_snapshots(&self.request);
        joint.iter().chain([&self.snapshot]).any(|snapshot| volume_of(snapshot) == volume)
    }
}

/// The snapshots that `request` takes together.
fn joint_snapshots(request: &Request) -> Vec<String> {
    let Request::Order(Order::CreateSnapshots(all)) = request else { return Vec::new() };
    all.iter().map(|it| format!("{}@{}", it.volume, it.name)).collect()
}

impl Archive {
    /// Nobody may open a volume while it is unknown whether that would be before a rollback or after.
    pub fn is_rolling_back(&self, volume: &str) -> bool {
        self.unanswered
            .iter()
            .any(|it| it.deed == Deed::Rollback && volume_of(&it.snapshot) == volume)
    }

    pub fn is_waiting(&self) -> bool {
        !self.unanswered.is_empty()
    }
}

/// An order about the snapshot `VOLUME@NAME`.
pub fn order(snapshot: &str, order: SnapshotOrder) -> Request {
    let (volume, name) = snapshot.split_once('@').expect("it names a snapshot");
    Request::Order(Order::Snapshot { volume: volume.into(), name: name.into(), order })
}

impl Workload {
    pub(super) fn archive_something(&mut self, cluster: &mut Cluster) {
        let deed = self.dice.weighted(&self.mix.deeds).expect("some deed has weight");
        if self.dice.chance(self.mix.ambushes / 4.0) {
            cluster.watch(Route::default().only(self.dice.pick(&DELICATE)));
        }
        let volume = self.dice.below(self.volumes.len());
        let name = self.volumes[volume].name.clone();
        let snapshot = self.dice.pick_from(self.archive.snapshots.iter()).cloned();
        let has_snapshots = self.archive.snapshots.iter().any(|it| volume_of(it) == name);
        if !self.mix.spec.pools.is_empty() && !has_snapshots && self.dice.chance(0.3) {
            return self.move_volume(cluster, name);
        }
        match (deed, snapshot) {
            (Deed::Create, _) if self.archive.snapshots.len() < MAX_SNAPSHOTS => {
                self.made += 1;
                let snapshot = format!("{name}@{}", self.made);
                let request = self.with_companion(cluster, volume);
                let request = request.unwrap_or_else(|| order(&snapshot, SnapshotOrder::Create));
                self.ask(cluster, deed, &snapshot, request);
                (0..2).for_each(|_| self.burst_on(cluster, volume));
            }
            (Deed::Flatten, _) => {
                let flatten = Order::Volume { name: name.clone(), order: VolumeOrder::Flatten };
                self.ask(cluster, deed, &name, Request::Order(flatten));
            }
            (Deed::DeleteVolume, _) => {
                let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
                for order in self.replace_volume(cluster) {
                    cluster.send_admin(monitor, Request::Order(order));
                }
            }
            (Deed::Read, Some(snapshot)) => self.read_snapshot(cluster, &snapshot),
            (Deed::Delete | Deed::Create, Some(snapshot)) => {
                let readers =
                    self.archive.readers.iter().filter(|it| cluster.volume_of(**it) == snapshot);
                hang_up_all(cluster, readers.copied().collect());
                self.ask(cluster, Deed::Delete, &snapshot, order(&snapshot, SnapshotOrder::Delete));
            }
            // The model must know all that a new life begins with.
            (_, Some(snapshot)) if !self.is_known(cluster, &snapshot) => {
                self.read_snapshot(cluster, &snapshot);
            }
            (Deed::Clone, Some(snapshot)) => {
                self.made += 1;
                let clone = SnapshotOrder::Clone(vec![format!("volume-{}", self.made)]);
                self.ask(cluster, deed, &snapshot, order(&snapshot, clone));
            }
            (Deed::Rollback, Some(snapshot)) => self.roll_back(cluster, &snapshot),
            (Deed::Diff, Some(snapshot)) => self.ask_diff(cluster, &snapshot),
            (Deed::Move, _) | (_, None) => {}
        }
    }

    /// Now and then the next volume's snapshot is taken together with this one's.
    fn with_companion(&self, cluster: &Cluster, volume: usize) -> Option<Request> {
        let both = [volume, (volume + 1) % self.volumes.len()].map(|at| &self.volumes[at].name);
        let is_wanted = self.made.is_multiple_of(4) && both[0] != both[1];
        let is_moving = |it: &Unanswered| it.deed == Deed::Move && it.concerns(both[1]);
        let may = cluster.map().has_format_10()
            && !self.archive.is_rolling_back(both[1])
            && !self.archive.unanswered.iter().any(is_moving);
        let new =
            |volume: &String| NewSnapshot { volume: volume.clone(), name: self.made.to_string() };
        (is_wanted && may).then(|| Request::Order(Order::CreateSnapshots(both.map(new).into())))
    }

    fn is_known(&self, cluster: &Cluster, snapshot: &str) -> bool {
        let contents = cluster.history.contents(snapshot);
        self.windows().all(|window| contents.contains_key(&window.start))
    }

    fn read_snapshot(&mut self, cluster: &mut Cluster, snapshot: &str) {
        let is_live = |state: &_| matches!(state, ConnectionState::Opening | ConnectionState::Open);
        let readers = &mut self.archive.readers;
        readers.retain(|reader| is_live(cluster.state_of(*reader)));
        let id = gateway(self.dice.below(self.mix.spec.gateways as usize).exact::<u32>());
        let is_there =
            |it: &Connection| (cluster.gateway_of(*it), cluster.volume_of(*it)) == (id, snapshot);
        if let Some(reader) = readers.iter().copied().find(is_there) {
            return self.read_if_snapshot(cluster, reader);
        }
        if readers.len() >= MAX_READERS {
            hang_up_all(cluster, vec![readers.remove(0)]);
        }
        if cluster.is_running(id) {
            readers.push(cluster.connect(id, snapshot));
        }
    }

    pub(super) fn read_if_snapshot(&self, cluster: &mut Cluster, connection: Connection) {
        if self.archive.readers.contains(&connection) && cluster.has_room(connection) {
            self.windows().for_each(|window| _ = cluster.submit(connection, Intent::Read, window));
        }
    }

    fn roll_back(&mut self, cluster: &mut Cluster, snapshot: &str) {
        let name = volume_of(snapshot);
        let own = |cluster: &Cluster| -> Vec<_> {
            cluster.live_connections().filter(|it| cluster.volume_of(*it) == name).collect()
        };
        if self.dice.chance(0.8) {
            hang_up_all(cluster, own(cluster));
        }
        if own(cluster).iter().all(|it| *cluster.state_of(*it) == ConnectionState::Open) {
            self.ask(cluster, Deed::Rollback, snapshot, order(snapshot, SnapshotOrder::Rollback));
        }
    }

    /// To the model, a volume that has been moved is the same volume.
    fn move_volume(&mut self, cluster: &mut Cluster, name: String) {
        let own = cluster.live_connections().filter(|it| cluster.volume_of(*it) == name).collect();
        hang_up_all(cluster, own);
        let node = self.dice.pick_from(cluster.nodes()).expect("there are nodes");
        let pool = cluster.spec.pool_of(node).filter(|_| node.0 < self.mix.spec.nodes);
        let pool = pool.unwrap_or(ballast_monitor::admin::DEFAULT_POOL.into());
        let order = Order::Volume { name: name.clone(), order: VolumeOrder::Move(pool) };
        self.ask(cluster, Deed::Move, &name, Request::Order(order));
    }

    fn ask_diff(&mut self, cluster: &mut Cluster, new: &str) {
        let siblings = self.archive.snapshots.iter().filter(|it| volume_of(it) == volume_of(new));
        let old = self.dice.pick_from(siblings).expect("it is its own sibling");
        let name = |snapshot: &str| snapshot[volume_of(new).len() + 1..].to_owned();
        let diff =
            Query::Diff { volume: volume_of(new).into(), old: name(old), new: name(new), from: 0 };
        self.ask(cluster, Deed::Diff, new, Request::Query(diff));
    }

    /// The model could not tell on which side of a rollback a snapshot or another rollback fell.
    fn ask(&mut self, cluster: &mut Cluster, deed: Deed, snapshot: &str, request: Request) {
        let rivals = self.archive.unanswered.iter().filter(|it| it.concerns(volume_of(snapshot)));
        let is_rival = |it: &&Unanswered| {
            matches!(
                (it.deed, deed),
                (Deed::Rollback, Deed::Create | Deed::Rollback)
                    | (Deed::Create, Deed::Rollback)
                    | (Deed::Move, Deed::Create)
                    | (Deed::Create, Deed::Move)
            )
        };
        if rivals.clone().count() >= 3 || rivals.clone().any(|it| is_rival(&it)) {
            return;
        }
        if deed == Deed::Rollback {
            cluster.ledger.rolling_back.insert(volume_of(snapshot).into());
        }
        let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
        let (key, now) = (cluster.send_admin(monitor, request.clone()), cluster.now());
        let snapshot = snapshot.to_owned();
        self.archive.unanswered.push(Unanswered {
            deed,
            snapshot,
            key,
            request,
            first_sent: now,
            last_sent: now,
        });
    }

    /// Takes note of the answers that have come, and asks again for those that are overdue.
    pub fn hear_archive(&mut self, cluster: &mut Cluster) {
        for mut asked in std::mem::take(&mut self.archive.unanswered) {
            match cluster.answer(asked.key) {
                // Any other refusal is final.
                Some(Err(Error::Refused(why))) if why.contains("has been carried out") => {}
                None | Some(Err(Error::NoQuorum)) => {}
                Some(answer) => {
                    self.take_answer(cluster, asked, answer);
                    continue;
                }
            }
            if cluster.now() - asked.last_sent >= REPEAT_AFTER {
                asked.last_sent = cluster.now();
                let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
                cluster.repeat_admin(monitor, asked.key, asked.request.clone());
            }
            self.archive.unanswered.push(asked);
        }
    }

    fn take_answer(&mut self, cluster: &mut Cluster, asked: Unanswered, answer: Answer) {
        let (Unanswered { deed, snapshot, request, first_sent, .. }, now) = (asked, cluster.now());
        cluster.note(format_args!("{deed:?} {snapshot}: {answer:?}"));
        if deed == Deed::Rollback {
            cluster.ledger.rolling_back.remove(volume_of(&snapshot));
        }
        let reply = match answer {
            Ok(reply) => reply,
            Err(Error::NotFound(_)) if deed != Deed::Diff => {
                self.archive.snapshots.remove(&snapshot);
                return;
            }
            Err(Error::Refused(_) | Error::NotFound(_)) => return,
            Err(error) => panic!("{deed:?} {snapshot} failed: {error}"),
        };
        self.archive.done.push(deed);
        for snapshot in joint_snapshots(&request) {
            self.note_taken(cluster, snapshot, first_sent);
        }
        match (request, reply) {
            (Request::Query(Query::Diff { volume, old, new, from }), Reply::Diff(mut diff)) => {
                // Slow disks cut a page short. What lies outside it is checked with the other pages.
                diff.extents.push(Extent { offset: 0, length: from });
                diff.extents.extend(diff.next.map(|offset| Extent { offset, length: 1 << 40 }));
                cluster.history.check_diff(&format!("{volume}@{old}"), &snapshot, &diff.extents);
                if let Some(from) = diff.next {
                    let rest = Query::Diff { volume, old, new, from };
                    self.ask(cluster, Deed::Diff, &snapshot, Request::Query(rest));
                }
            }
            (Request::Order(Order::Snapshot { order, .. }), _) => match order {
                SnapshotOrder::Create => self.note_taken(cluster, snapshot, first_sent),
                SnapshotOrder::Delete => _ = self.archive.snapshots.remove(&snapshot),
                SnapshotOrder::Rollback => cluster.history.genealogy.note_rollback(&snapshot, now),
                SnapshotOrder::Clone(names) => {
                    cluster.history.genealogy.note_clone(&snapshot, &names[0]);
                    self.adopt(cluster, names[0].clone());
                }
            },
            _ => {}
        }
    }

    fn note_taken(&mut self, cluster: &mut Cluster, snapshot: String, ordered: Time) {
        let now = cluster.now();
        cluster.history.genealogy.note_snapshot(&snapshot, ordered..now);
        self.read_snapshot(cluster, &snapshot);
        self.archive.snapshots.insert(snapshot);
    }

    /// If there are volumes enough, the clone takes the place of one, which may be its parent.
    fn adopt(&mut self, cluster: &mut Cluster, name: String) {
        let clone = Volume { name, guests: Vec::new(), trims: Vec::new() };
        if self.volumes.len() < MAX_VOLUMES {
            return self.volumes.push(clone);
        }
        let monitor = self.dice.pick_from(cluster.monitors()).expect("there are monitors");
        let at = self.dice.below(self.volumes.len());
        let delete = self.abandon(cluster, at, clone);
        cluster.send_admin(monitor, Request::Order(delete));
    }
}

fn hang_up_all(cluster: &mut Cluster, connections: Vec<Connection>) {
    for connection in connections {
        if cluster.is_running(cluster.gateway_of(connection)) {
            cluster.hang_up(connection);
        }
    }
}
