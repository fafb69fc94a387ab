//! A plain model of snapshots, clones and rollbacks, in terms of reads and writes of one block.
//!
//! - A snapshot never changes: all who read it see the same.
//! - To take one is to read the volume, at some moment between the order and its answer, and after
//!   the start of every write that the snapshot holds. So it holds all that was acknowledged before.
//! - A clone, and a volume after a rollback, is a new volume into which the snapshot was written.
//!
//! Those reads and writes are added to the history, and each block must still be linearizable.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ballast_history::Stamp;
use ballast_map::{GatewayId, Time};
use ballast_monitor::admin::Extent;

use super::sector::{BLOCK_SECTORS, SECTOR_SIZE};
use super::{History, Intent, Request, RequestNumber};

/// What has become of the operator's orders.
#[derive(Clone, Default)]
pub struct Genealogy {
    /// By `VOLUME@NAME`: the life that it is of, and when it was ordered and confirmed.
    snapshots: BTreeMap<String, (Arc<str>, Range<Time>)>,
    /// The present life of each volume that has been rolled back: `VOLUME#NUMBER`.
    lives: BTreeMap<String, Arc<str>>,
    /// The snapshot that each life began as.
    origins: BTreeMap<Arc<str>, String>,
    /// When each life was known to have been rolled away.
    ends: BTreeMap<Arc<str>, Time>,
}

impl Genealogy {
    /// What the history calls a volume, which is its name until it is rolled back.
    pub fn life_of(&self, volume: &str) -> Arc<str> {
        self.lives.get(volume).cloned().unwrap_or_else(|| volume.into())
    }

    /// It was ordered at the start of `taken`, and confirmed at the end.
    pub fn note_snapshot(&mut self, snapshot: &str, taken: Range<Time>) {
        self.snapshots.insert(snapshot.into(), (self.life_of(volume_of(snapshot)), taken));
    }

    /// To be said before the clone is opened.
    pub fn note_clone(&mut self, snapshot: &str, clone: &str) {
        self.origins.insert(clone.into(), snapshot.into());
    }

    /// Connections that are opened from now on belong to a new life.
    pub fn note_rollback(&mut self, snapshot: &str, now: Time) {
        let volume = volume_of(snapshot);
        let life = Arc::<str>::from(format!("{volume}#{}", self.ends.len() + 1));
        self.ends.insert(self.life_of(volume), now);
        self.origins.insert(life.clone(), snapshot.into());
        self.lives.insert(volume.into(), life);
    }
}

/// The volume that a snapshot or a life is of.
pub fn volume_of(name: &str) -> &str {
    name.split(['@', '#']).next().unwrap_or(name)
}

impl History {
    /// Each sector of the snapshot that has been read. Panics if two reads disagree.
    pub fn contents(&self, snapshot: &str) -> BTreeMap<u64, Stamp> {
        let mut contents = BTreeMap::new();
        for read in self.requests().iter().filter(|it| self.life_of(it) == snapshot) {
            for (sector, &stamp) in read.sectors.clone().zip(&read.seen) {
                let earlier = contents.insert(sector, stamp).unwrap_or(stamp);
                assert!(
                    earlier == stamp,
                    "a snapshot changed: {snapshot} had #{}, then {read}",
                    earlier.0
                );
            }
        }
        contents
    }

    /// Panics unless `extents` cover every sector in which the snapshots have been seen to differ.
    pub fn check_diff(&self, old: &str, new: &str, extents: &[Extent]) {
        let before = self.contents(old);
        for (sector, stamp) in self.contents(new) {
            let offset = sector * SECTOR_SIZE as u64;
            let covers = |it: &Extent| (it.offset..it.offset + it.length).contains(&offset);
            assert!(
                before.get(&sector).is_none_or(|it| *it == stamp) || extents.iter().any(covers),
                "a diff misses a change: sector {sector} from {old} to {new}, in {extents:?}"
            );
        }
    }

    /// The history of the volumes alone, with what the model adds to it.
    pub(super) fn with_snapshots(&self) -> Self {
        let mut all = self.without(|life| life.contains('@'));
        for (life, snapshot) in &self.genealogy.origins {
            let (connection, contents) =
                (all.add_session(life.clone(), GatewayId::default()), self.contents(snapshot));
            let contents: Vec<_> =
                contents.into_iter().filter(|it| it.1 != Stamp::ZEROES).collect();
            for run in contents.chunk_by(|a, b| (a.0 + 1, a.1) == *b) {
                let ((first, stamp), start) = (run[0], Time(0));
                let (number, sectors) = (RequestNumber(stamp.0), first..first + run.len() as u64);
                let (intent, answer, seen) = (Intent::Write, Some((start, Ok(()))), Vec::new());
                all.add_request(Request {
                    number,
                    connection,
                    intent,
                    sectors,
                    start,
                    answer,
                    seen,
                });
            }
        }
        for (snapshot, (life, taken)) in &self.genealogy.snapshots {
            let (connection, contents) =
                (all.add_session(life.clone(), GatewayId::default()), self.contents(snapshot));
            let held = contents.values().filter(|stamp| **stamp != Stamp::ZEROES);
            let starts = held.map(|stamp| self.request(RequestNumber(stamp.0)).start);
            let start = starts.fold(taken.start, Ord::max);
            assert!(
                start <= taken.end,
                "{snapshot} holds a write that was sent after it was taken"
            );
            let contents: Vec<_> = contents.into_iter().collect();
            for block in contents.chunk_by(|a, b| a.0 + 1 == b.0 && b.0 % BLOCK_SECTORS != 0) {
                let sectors = block[0].0..block[0].0 + block.len() as u64;
                let (number, intent, answer) =
                    (RequestNumber(0), Intent::Read, Some((taken.end, Ok(()))));
                let seen = block.iter().map(|(_, stamp)| *stamp).collect();
                all.add_request(Request {
                    number,
                    connection,
                    intent,
                    sectors,
                    start,
                    answer,
                    seen,
                });
            }
        }
        all
    }

    /// Panics if a gateway was served a volume as it had been before a rollback.
    pub(super) fn check_rollbacks(&self) {
        for request in self.requests().iter().filter(|it| it.done().is_some()) {
            let end = self.genealogy.ends.get(self.life_of(request));
            assert!(
                end.is_none_or(|end| request.start <= *end),
                "served after a rollback: {request}"
            );
        }
    }
}
