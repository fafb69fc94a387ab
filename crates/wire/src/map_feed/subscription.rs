//! Finding the leading monitor, and checking in with it.
//!
//! A monitor cannot call first, so a quiet link is kept to each of them, and one that is elected says
//! so. The monitors are asked in turn only when the leader's link breaks, or it has long been silent.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Epoch, Map, MonitorId, Peer, Time, mix};

use crate::{Allowance, MapMessage, Message, Outbox, Signature};

/// How often a follower of the map checks in with the leader: just after two heartbeats of a node.
const POLL: Duration = Duration::from_millis(520);
/// How soon it asks again while it lacks a leader or a map that it knows of, within its allowance.
pub(super) const RETRY: Duration = Duration::from_millis(50);
/// A leader that hands over has a successor within milliseconds, so the first few tries come sooner.
const FIRST_RETRY: Duration = Duration::from_millis(3);
/// How often it checks in while it needs the leader to act.
const CHECK: Duration = Duration::from_millis(200);
/// How long a monitor may say nothing before the next is tried.
const PATIENCE: Duration = Duration::from_millis(600);
/// After so long with no leader, the map's monitors may all have been replaced.
pub(super) const ADRIFT: Duration = Duration::from_secs(5);
/// A quiet link can die unnoticed, so it is used once in so many check-ins.
const POLLS_FOR_EACH_STANDBY: u8 = 20;
/// A large fleet dials a lost monitor at odd times, or all would shake hands with it the moment it was back.
const DIALS_IN_A_POLL: usize = 128;

#[derive(Default)]
pub(super) struct Subscription {
    pub seeds: BTreeMap<MonitorId, SocketAddr>,
    /// The monitors that are next dialled where the seeds say, rather than where the map does.
    dialled_as_seeded: BTreeSet<MonitorId>,
    /// The one that is being asked.
    monitor: MonitorId,
    /// The last that was known to lead. One that is only slow is still told everything, or it would
    /// take the whole fleet for dead while the fleet looked for its successor.
    leader: Option<MonitorId>,
    /// The last that has named another as the leader, and so is in touch with both.
    relay: Option<MonitorId>,
    /// The term in which `monitor` said that it leads.
    pub term: Option<u64>,
    /// How long to wait for the next try, while no leader answers.
    retry: Duration,
    /// Since when `monitor` has owed an answer.
    asked: Option<Time>,
    last_poll: Option<Time>,
    /// When the first poll was made that no leader has answered.
    unled_since: Option<Time>,
    polls_to_standby: u8,
    allowance: Allowance,
    /// The highest epoch that is said to exist.
    wanted: Epoch,
    behind_since: Time,
    /// The highest that has been named since the last poll, whose answer cannot rule it out.
    named: Epoch,
    /// The leader is to be asked for that as soon as it owes no answer, whatever the allowance.
    must_ask: bool,
    /// How far the leader has said that it sent.
    sent: Epoch,
}

impl Subscription {
    pub fn new(seeds: BTreeMap<MonitorId, SocketAddr>) -> Self {
        let monitor = *seeds.keys().next().expect("at least one monitor is configured");
        Self { seeds, monitor, retry: RETRY, ..Self::default() }
    }

    pub fn monitor(&self) -> Peer {
        Peer::Monitor(self.leader.unwrap_or(self.monitor))
    }

    pub fn relay(&self) -> Option<Peer> {
        let relay = self.relay.map(Peer::Monitor);
        relay.filter(|relay| self.term.is_none() && *relay != self.monitor())
    }

    pub fn is_behind(&self, map: &Map) -> bool {
        self.wanted > map.epoch
    }

    /// Whether no leader has answered for longer than an election takes.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.unled_since.is_some_and(|since| now - since >= PATIENCE * 2)
    }

    /// The leader is asked at once for an epoch that it has named itself. A peer is given time first.
    pub fn want(&mut self, now: Time, map: &Map, epoch: Epoch, holder: Peer) {
        if !self.is_behind(map) {
            self.behind_since = now;
        }
        self.must_ask |= matches!(holder, Peer::Monitor(_)) && epoch > self.wanted;
        (self.wanted, self.named) = (self.wanted.max(epoch), self.named.max(epoch));
    }

    /// The leader should know at once how far the map has come.
    pub fn check_in_now(&mut self) {
        self.last_poll = None;
    }

    pub fn handle_heard(&mut self, from: Peer) {
        self.asked.take_if(|_| from == self.monitor.into());
    }

    pub fn handle_leading(
        &mut self,
        map: &Map,
        from: MonitorId,
        (term, sent): (u64, Epoch),
        out: &mut Outbox,
    ) {
        if Some(term) < self.term {
            return;
        }
        (self.monitor, self.leader, self.term, self.asked) = (from, Some(from), Some(term), None);
        (self.retry, self.unled_since, self.relay) = (FIRST_RETRY, None, None);
        (self.wanted, self.sent) = (sent.max(self.named), sent);
        if self.polls_to_standby == 0 && !map.monitors.is_empty() {
            let others = map.monitors.keys().filter(|id| **id != from);
            out.extend(others.map(|id| (Peer::Monitor(*id), Message::Map(MapMessage::Standby))));
            self.polls_to_standby = POLLS_FOR_EACH_STANDBY;
        }
        self.polls_to_standby = self.polls_to_standby.saturating_sub(1);
    }

    pub fn handle_redirect(
        &mut self,
        now: Time,
        map: &Map,
        from: MonitorId,
        leader: Option<(MonitorId, SocketAddr)>,
    ) {
        self.leader.take_if(|believed| *believed == from);
        match leader {
            Some((leader, address)) if from == self.monitor || from == leader => {
                self.seeds.insert(leader, address);
                self.relay = self.is_cut_off(now).then_some(from);
                (self.monitor, self.leader) = (leader, Some(leader));
                (self.term, self.asked, self.last_poll) = (None, None, None);
                self.stand_by_soon();
            }
            None if from == self.monitor => self.try_next(map),
            _ => {}
        }
    }

    pub fn address_of(&self, map: &Map, monitor: MonitorId) -> Option<SocketAddr> {
        let mapped =
            map.monitors.get(&monitor).filter(|_| !self.dialled_as_seeded.contains(&monitor));
        mapped.or(self.seeds.get(&monitor)).copied()
    }

    pub fn handle_disconnect(&mut self, map: &Map, monitor: MonitorId) {
        // The monitors may all have moved, or the seeds may be what is out of date.
        if !self.dialled_as_seeded.remove(&monitor) && self.is_adrift() {
            self.dialled_as_seeded.insert(monitor);
        }
        self.leader.take_if(|leader| *leader == monitor);
        let spread = ((map.nodes.len() + map.gateways.len()) / DIALS_IN_A_POLL).max(1) as u64;
        let polls = 1 + mix(self.last_poll.unwrap_or_default().0) % spread;
        self.polls_to_standby = self.polls_to_standby.min(polls.clamped());
        if monitor == self.monitor {
            self.try_next(map);
        }
    }

    /// Not at once, since a monitor that is down would be dialled at every check-in.
    pub fn stand_by_soon(&mut self) {
        self.polls_to_standby = self.polls_to_standby.min(1);
    }

    /// Whether it is time to [poll](Self::poll). If that is early, the allowance pays.
    pub fn take_turn(&mut self, now: Time, map: &Map) -> bool {
        let must_ask = self.asked.is_none() && take(&mut self.must_ask);
        if must_ask && self.is_behind(map) && self.term.is_some() {
            return true;
        }
        let is_due = now >= self.poll_timeout(map);
        if is_due && (self.term.is_none() || self.is_behind(map)) {
            self.allowance.spend(now, map);
        }
        is_due
    }

    pub fn may_ride_along(&self, now: Time) -> bool {
        self.last_poll.is_some_and(|last| now - last >= POLL / 2)
    }

    pub fn is_check_due(&self, now: Time) -> bool {
        self.asked.is_none() && self.last_poll.is_some_and(|last| now - last >= CHECK)
    }

    pub fn poll(&mut self, now: Time, map: &Map, seen: &Arc<Signature>, out: &mut Outbox) {
        if self.asked.is_some_and(|asked| now - asked >= PATIENCE) {
            self.try_next(map);
        }
        (self.named, self.must_ask) = (Epoch(0), false);
        let (have, lost, seen) = (map.epoch, take(&mut self.sent) > map.epoch, seen.clone());
        let question = MapMessage::Subscribe { have, lost, seen };
        out.push_back((self.monitor.into(), Message::Map(question)));
        self.asked.get_or_insert(now);
        self.unled_since.get_or_insert(now);
        if self.term.is_none() {
            self.retry = RETRY.min(self.retry * 3 / 2);
        }
        self.last_poll = Some(now);
    }

    pub fn poll_timeout(&self, map: &Map) -> Time {
        let after = |wait| self.last_poll.map_or(Time(0), |last| last + wait);
        if self.term.is_none() {
            // A large fleet asks less often. Whoever is elected tells those who have asked.
            let least = if map.nodes.is_empty() { Duration::ZERO } else { Allowance::gap(map) / 2 };
            after(self.retry.max(least)).max(self.allowance.next_turn())
        } else if self.is_behind(map) {
            let early = after(RETRY).max(self.behind_since + RETRY).max(self.allowance.next_turn());
            early.min(after(POLL))
        } else {
            after(POLL)
        }
    }

    fn is_adrift(&self) -> bool {
        self.last_poll.zip(self.unled_since).is_some_and(|(last, first)| last - first >= ADRIFT)
    }

    fn try_next(&mut self, map: &Map) {
        let needs_seeds = map.monitors.is_empty() || self.is_adrift();
        let known = map.monitors.keys().chain(self.seeds.keys().filter(|_| needs_seeds));
        let next = known.min_by_key(|id| (**id <= self.monitor, **id));
        self.monitor = *next.expect("there is a monitor");
        (self.term, self.asked) = (None, None);
    }
}
