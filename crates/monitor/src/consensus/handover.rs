//! Keeps the lead away from a monitor that is [slow](super::delay), or [cut off](crate::seekers).
//!
//! Every message says how its sender is doing. A slow leader hands over to a quick follower, and a
//! slow follower stands for election only once the others have had their chance.
//!
//! A starved machine may also stop for long, and run well in between. That is no reason to hand over, but
//! such a monitor is the last to be offered the lead, and the last to stand.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{MonitorId, Time};
use serde::{Deserialize, Serialize};

use super::Consensus;
use super::delay::{self, Delays};
use crate::admin::{Bottleneck, MonitorState};
use crate::seekers::Reach;

/// Leading is harder than following, so a monitor that gave up the lead is judged for this long by
/// how it did then. Otherwise the lead would go round and round among monitors that are all starved.
const MEMORY: Duration = Duration::from_secs(60);
/// Nothing is proposed during an attempt to hand over, so one that fails is not repeated at once.
const RETRY: Duration = Duration::from_secs(2);
/// A slow monitor stands after so long without a leader, as only its log may be able to win.
const LAST_RESORT: Duration = Duration::from_secs(1);

/// One wait of this length is remembered against a monitor. Twice as long would have cost it the lead.
const STALL: Duration = Duration::from_millis(200);

/// How a monitor is doing, by its own account.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Fitness {
    pub delays: Delays,
    /// See [`delay::Meter::latest`].
    latest: Duration,
    /// The delay to expect if it led.
    as_leader: Duration,
    /// That of a majority. Only the leader knows it.
    usual: Option<Duration>,
    /// The nodes that reach it, and not the leader.
    seekers: Reach,
}

/// What a monitor remembers of leading and being led.
#[derive(Default)]
pub struct Handover {
    /// What the others are told.
    pub fitness: Fitness,
    usual: Option<Duration>,
    /// When it last gave up the lead, and with what delay.
    resigned: Option<(Time, Duration)>,
    last_led: Time,
    /// It has stood in another's place since then.
    pub has_stood_instead: bool,
    /// When each monitor was last known to have stalled, this one included.
    stalled: BTreeMap<MonitorId, Time>,
}

impl Handover {
    /// Takes note of another monitor's account.
    pub fn hear(&mut self, now: Time, from: MonitorId, fitness: Fitness) {
        self.usual = fitness.usual.or(self.usual);
        self.note_wait(now, from, fitness.latest);
    }

    pub fn has_stalled(&self, now: Time, id: MonitorId) -> bool {
        self.stalled.get(&id).is_some_and(|at| now - *at < MEMORY)
    }

    fn note_wait(&mut self, now: Time, id: MonitorId, wait: Duration) {
        self.stalled.extend((wait >= STALL).then_some((id, now)));
    }
}

impl Consensus {
    /// What holds a monitor up, if it is slow. Meaningful only on the leader.
    pub fn bottleneck_of(&self, now: Time, id: MonitorId) -> Option<Bottleneck> {
        self.fitness_of(now, id)?.delays.bottleneck(self.handover.usual?)
    }

    /// Asks the next follower that has caught up to take the lead, and not to give it back.
    pub fn hand_over(&mut self, now: Time) {
        self.resign(now, Duration::MAX, |_| true);
    }

    /// What the leader is to be told of the nodes that cannot find it.
    pub fn tell_seekers(&mut self, seekers: Reach) {
        self.handover.fitness.seekers = seekers;
    }

    /// Hands over if a follower hears more nodes that miss this leader than the leader hears in all.
    /// That follower is not to give the lead back merely for being slow.
    pub fn yield_to_wider_reach(&mut self, now: Time, own: impl FnOnce() -> Reach) {
        if self.handover.resigned.is_some_and(|(at, _)| now - at < RETRY) {
            return;
        }
        let own = LazyCell::new(own);
        let is_wider = |other: Fitness| other.seekers > Reach::default() && other.seekers > *own;
        if let Some(to) = self.resign(now, Duration::MAX, is_wider) {
            tracing::warn!(%to, "most nodes cannot reach this monitor, so it hands over");
        }
    }

    /// To be called at each tick.
    pub(super) fn review_fitness(&mut self, now: Time) {
        let (delays, is_leader) = (self.meter.delays(), self.leader() == Some(self.id));
        if delays.is_hung() && !self.handover.fitness.delays.is_hung() {
            tracing::warn!(waited = ?delays.disk, "the disk that holds the monitor's state hangs");
        }
        let resigned = self.handover.resigned.filter(|(at, _)| now - *at < MEMORY);
        let latest = self.meter.latest();
        self.handover.note_wait(now, self.id, latest);
        let as_leader = resigned.map_or(Duration::ZERO, |(_, delay)| delay).max(latest);
        self.handover.fitness =
            Fitness { delays, latest, as_leader, usual: None, ..self.handover.fitness };
        if self.leader().is_some() {
            (self.handover.last_led, self.handover.has_stood_instead) = (now, false);
        }
        if !is_leader {
            return;
        }
        let voters = self.raft.raft.prs().conf().voters().ids();
        let heard = voters.iter().filter_map(|id| self.fitness_of(now, MonitorId(id)));
        let usual = delay::usual(heard.map(|it| it.latest).collect(), voters.iter().count());
        (self.handover.usual, self.handover.fitness.usual) = (Some(usual), Some(usual));
        if self.is_slow() && resigned.is_none_or(|(at, _)| now - at >= RETRY) {
            let is_better = |other: Fitness| delay::is_slow(delays.worst(), other.as_leader);
            if let Some(to) = self.resign(now, delays.processor, is_better) {
                self.handover.stalled.insert(self.id, now);
                tracing::warn!(?delays, ?usual, %to, "this monitor is slow, and hands over");
            }
        }
    }

    /// Whether this monitor leaves the election to quicker ones.
    pub(super) fn stands_back(&self, now: Time) -> bool {
        self.is_slow() && now - self.handover.last_led < LAST_RESORT
    }

    fn is_slow(&self) -> bool {
        let own = self.handover.fitness.delays.worst();
        self.handover.usual.is_some_and(|usual| delay::is_slow(own, usual))
    }

    /// Nothing for a monitor that is down.
    pub(super) fn fitness_of(&self, now: Time, id: MonitorId) -> Option<Fitness> {
        if id == self.id {
            return Some(self.handover.fitness);
        }
        self.contacts.get(&id).filter(|_| self.is_in_touch(now, id)).map(|it| it.fitness)
    }

    /// Followers take their turns by number, with those that are slow or have stalled last.
    fn resign(
        &mut self,
        now: Time,
        delay: Duration,
        is_eligible: impl Fn(Fitness) -> bool,
    ) -> Option<MonitorId> {
        let followers = self.contacts.iter().filter(|(id, contact)| {
            self.state_of(now, **id) == MonitorState::Follower && is_eligible(contact.fitness)
        });
        let turn = |id: &MonitorId| {
            let is_slow = self.bottleneck_of(now, *id).is_some();
            (is_slow, self.handover.has_stalled(now, *id), *id < self.id, *id)
        };
        let successor = followers.map(|(id, _)| *id).min_by_key(turn)?;
        self.handover.resigned = Some((now, delay));
        self.raft.transfer_leader(successor.0);
        Some(successor)
    }
}
