//! How a node or gateway finds the leading monitor and keeps its map current.
//!
//! In a large cluster the leader sends *summaries*, which leave out changes of role in groups that
//! are not the subscriber's own. A gateway then learns a group's roles from the node that refuses it.
//! Old roles are safe: a node judges a request by the epoch that it names, and knows its own groups.
//!
//! A node that is ahead passes the map on, with the monitors' [`Signature`]. It is believed about
//! nothing that the signature does not cover, except the roles in its own groups. Another node takes
//! from it only steps that lead on from its own map. If the monitors have gone back, it thus keeps its
//! copies, and the signature that will stop them.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{
    COPIES, Change, Delta, Epoch, Group, GroupId, Map, MonitorId, NodeId, Peer, Roles, Time, mix,
};
use serde::{Deserialize, Serialize};

use crate::steps::Steps;
use crate::{Allowance, Message, Outbox, Packed, Signature, archivists};

/// How often a follower of the map checks in with the leader: just after two heartbeats of a node.
const POLL: Duration = Duration::from_millis(520);
/// How soon it asks again while it lacks a leader or a map that it knows of, within its allowance.
const RETRY: Duration = Duration::from_millis(50);
/// A leader that hands over has a successor within milliseconds, so the first few tries come sooner.
const FIRST_RETRY: Duration = Duration::from_millis(3);
/// How long a monitor may say nothing before the next is tried.
const PATIENCE: Duration = Duration::from_millis(600);
/// After so long, the next is asked meanwhile whether another leads.
const OVERDUE: Duration = Duration::from_millis(100);
/// After so long with no leader, the map's monitors may all have been replaced.
const ADRIFT: Duration = Duration::from_secs(5);
/// After so long with no leader, nodes are asked too. An election is over sooner.
const BEREFT: Duration = Duration::from_millis(1200);
/// After passing on the whole map, so that a node spends little of its time on that.
const REST_FOR_EACH_GROUP: Duration = Duration::from_micros(10);
/// A subscriber checks in at once after this many changes, so that the leader knows it has them.
pub const LARGE_NEWS: usize = 1000;

/// How the map is asked for, and how it travels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapMessage {
    /// The leader answers with what follows `have`, then [`MapMessage::Leading`], and from then on
    /// sends each new delta unasked. Another monitor redirects. A node sends what it has.
    Subscribe {
        /// The epoch of the subscriber's map.
        have: Epoch,
        /// The leader has said that it sent more than that. Only then does it send anything twice:
        /// a subscriber that is merely slow would drown in copies.
        lost: bool,
        /// The latest that the subscriber has, which stops monitors that have forgotten making it.
        seen: Arc<Signature>,
    },
    /// The step to the next epoch.
    Delta(Arc<Delta>, Arc<Signature>),
    /// The whole map, for a subscriber that is too far behind for deltas.
    Whole(Arc<Map>, Arc<Signature>),
    /// The sender leads the monitors.
    Leading {
        /// Its Raft term, which tells it from a leader that has been deposed.
        term: u64,
        /// As far as the leader has sent the map to this subscriber.
        epoch: Epoch,
        /// See [`MapFeed::common_epoch`].
        common: Epoch,
    },
    /// From a monitor that does not lead, in answer to anything meant for the leader. It sends another
    /// when there is a new leader, which may be itself.
    Redirect {
        /// With its address, as it may have been added since the map that the asker holds.
        leader: Option<(MonitorId, SocketAddr)>,
    },
    /// From the leader, in place of a large delta or whole map.
    Packed(Packed),
    /// From the leader, in place of every delta since `after`.
    Summary {
        /// The epoch that it leads on from.
        after: Epoch,
        /// The changes since then, as one.
        delta: Arc<Delta>,
        /// Of the epoch that it leads to.
        signature: Arc<Signature>,
    },
    /// What summaries may have left out: from the leader, or from a node of each of these groups.
    Roles(Vec<Roles>),
    /// From the leader to one of the [`archivists`]: a step to keep for other nodes.
    Archive(Arc<Delta>, Arc<Signature>),
    /// The answer to that.
    Archived(Epoch),
}

/// What changed in a step of the map.
#[derive(Clone, Debug, PartialEq)]
pub enum MapNews {
    /// Anything may have: a whole map came, or the groups were founded or split.
    Everything,
    /// Only what this delta names.
    Delta(Arc<Delta>),
}

impl MapNews {
    /// The groups that a delta changed, or nothing if all may have.
    pub fn groups(&self) -> Option<impl Iterator<Item = GroupId>> {
        let Self::Delta(delta) = self else { return None };
        Some(delta.changes.iter().filter_map(|change| match change {
            Change::Group(id, _) => Some(*id),
            _ => None,
        }))
    }
}

/// A node's or a lane's copy of the map, and its subscription to the leading monitor.
pub struct MapFeed {
    /// Shared until written, so that a simulated fleet can start from one copy.
    map: Arc<Map>,
    /// Of that map, or until there is one, of the last that an earlier process had.
    signature: Arc<Signature>,
    /// Nothing for a gateway, which passes on no map.
    node: Option<NodeId>,
    steps: Steps,
    /// Roles that came before their epoch, and from whom.
    early_roles: BTreeMap<GroupId, (Peer, Roles)>,
    seeds: BTreeMap<MonitorId, SocketAddr>,
    /// The one that is being asked.
    monitor: MonitorId,
    /// The last that was known to lead. One that is only slow is still told everything, or it would
    /// take the whole fleet for dead while the fleet looked for its successor.
    leader: Option<MonitorId>,
    /// The last that has named another as the leader, and so is in touch with both.
    relay: Option<MonitorId>,
    /// The term in which `monitor` said that it leads.
    term: Option<u64>,
    /// How long to wait for the next try, while no leader answers.
    retry: Duration,
    /// Since when `monitor` has owed an answer.
    asked: Option<Time>,
    last_poll: Option<Time>,
    /// When the first poll was made that no leader has answered.
    unled_since: Option<Time>,
    /// When the next monitor was last asked, because that answer was overdue.
    last_inquiry: Time,
    allowance: Allowance,
    /// The highest epoch known to exist, and a node that has it.
    wanted: (Epoch, Option<Peer>),
    /// The nodes that have been asked for the map, and whose answers are worth checking.
    stand_ins: VecDeque<Peer>,
    /// The highest that has been named since the last poll, whose answer cannot rule it out.
    named: Epoch,
    /// The leader is to be asked for that as soon as it owes no answer, whatever the allowance.
    must_ask: bool,
    /// How far the leader has said that it sent.
    sent: Epoch,
    common: Epoch,
    next_whole: Time,
}

impl MapFeed {
    /// Starts with an empty map, and the monitors to ask for one.
    pub fn new(seeds: BTreeMap<MonitorId, SocketAddr>) -> Self {
        let monitor = *seeds.keys().next().expect("at least one monitor is configured");
        let (map, signature, steps, wanted, sent) = Default::default();
        Self {
            map,
            signature,
            node: None,
            steps,
            early_roles: BTreeMap::new(),
            seeds,
            monitor,
            leader: None,
            relay: None,
            allowance: Allowance::default(),
            term: None,
            retry: RETRY,
            asked: None,
            last_poll: None,
            unled_since: None,
            last_inquiry: Time(0),
            wanted,
            stand_ins: VecDeque::new(),
            named: Epoch(0),
            must_ask: false,
            sent,
            common: Epoch(0),
            next_whole: Time(0),
        }
    }

    /// More monitors to ask, if those in the map do not answer.
    pub fn add_seeds(&mut self, seeds: &BTreeMap<MonitorId, SocketAddr>) {
        self.seeds.extend(seeds);
    }

    /// Makes it a node's. That shows the monitors what an earlier process has `seen`, until they have
    /// sent a map.
    pub fn of_node(self, node: NodeId, seen: Option<Arc<Signature>>) -> Self {
        Self { node: Some(node), signature: seen.unwrap_or_default(), ..self }
    }

    /// The monitors' signature of the latest map.
    pub fn signature(&self) -> &Arc<Signature> {
        &self.signature
    }

    /// The latest map.
    pub fn map(&self) -> &Map {
        &self.map
    }

    /// The best guess at the leader.
    pub fn monitor(&self) -> Peer {
        Peer::Monitor(self.leader.unwrap_or(self.monitor))
    }

    /// While the leader does not answer, a monitor that can pass a message on to it.
    pub fn relay(&self) -> Option<Peer> {
        self.relay
            .map(Peer::Monitor)
            .filter(|relay| self.term.is_none() && *relay != self.monitor())
    }

    /// The leader's term, while it answers. When this changes, the leader may know nothing of what
    /// was said before.
    pub fn term(&self) -> Option<u64> {
        self.term
    }

    /// An epoch that every live node is known to have, and that never falls. A request that names it
    /// is neither held for want of a map, nor refused for changes of role that have since been undone.
    pub fn common_epoch(&self) -> Epoch {
        self.common.min(self.map.epoch)
    }

    /// Where a monitor or a node listens, as far as is known.
    pub fn address_of(&self, peer: Peer) -> Option<SocketAddr> {
        match peer {
            Peer::Monitor(id) => self.map.monitors.get(&id).or(self.seeds.get(&id)).copied(),
            Peer::Node(id) => Some(self.map.nodes.get(&id)?.address),
            Peer::Gateway(_) => None,
        }
    }

    /// Notes that `epoch` exists. If the leader's delta does not come by itself, it is asked for.
    pub fn want(&mut self, now: Time, epoch: Epoch, holder: Peer) {
        if epoch <= self.map.epoch {
            return;
        }
        if !self.is_behind() {
            self.last_poll = Some(now);
        }
        (self.wanted.0, self.named) = (self.wanted.0.max(epoch), self.named.max(epoch));
        if let Peer::Node(_) = holder {
            self.wanted.1 = Some(holder);
        }
    }

    /// As [`MapFeed::want`], for a request that cannot go on without `epoch`. The leader may not
    /// know of that, so it is asked at once.
    pub fn need(&mut self, now: Time, epoch: Epoch, holder: Peer) {
        self.must_ask |= epoch > self.wanted.0.max(self.map.epoch);
        self.want(now, epoch, holder);
    }

    /// Takes a message about the map, and says what it changed.
    pub fn handle(
        &mut self,
        now: Time,
        from: Peer,
        message: MapMessage,
        out: &mut Outbox,
    ) -> Option<MapNews> {
        if from == self.monitor.into() {
            self.asked = None;
        }
        match (from, message) {
            (_, MapMessage::Subscribe { have, .. }) => self.pass_on(now, from, have, out),
            (Peer::Monitor(_), news @ (MapMessage::Delta(..) | MapMessage::Whole(..))) => {
                return self.take_in(now, from, news);
            }
            (Peer::Node(node), news @ (MapMessage::Delta(..) | MapMessage::Whole(..))) => {
                let news = self.vet(node, news)?;
                return self.take_in(now, from, news);
            }
            (Peer::Monitor(_), MapMessage::Summary { after, delta, signature }) => {
                return self.take_summary(now, from, after, delta, signature);
            }
            (_, MapMessage::Roles(roles)) if self.map.settings.summaries => {
                return self.take_roles(now, from, roles);
            }
            (Peer::Monitor(_), MapMessage::Packed(news)) => {
                return self.take_in(now, from, news.open()?);
            }
            (Peer::Monitor(_), MapMessage::Archive(delta, signature)) => {
                out.push_back((from, Message::Map(MapMessage::Archived(delta.epoch))));
                self.keep(delta, signature);
            }
            (Peer::Monitor(id), MapMessage::Leading { term, epoch, common })
                if Some(term) >= self.term =>
            {
                (self.monitor, self.term, self.asked) = (id, Some(term), None);
                (self.retry, self.unled_since, self.relay) = (FIRST_RETRY, None, None);
                (self.leader, self.common) = (Some(id), self.common.max(common));
                (self.wanted.0, self.sent) = (epoch.max(self.named), epoch);
                self.steps.trim(self.common);
            }
            (Peer::Monitor(id), MapMessage::Redirect { leader }) => {
                self.follow_redirect(now, id, leader)
            }
            _ => {}
        }
        None
    }

    /// Notes that the link to a peer has broken, so that another is asked.
    pub fn handle_disconnect(&mut self, peer: Peer) {
        self.leader.take_if(|leader| peer == (*leader).into());
        if peer == self.monitor.into() {
            self.try_next();
        }
    }

    /// Sends whatever questions are due.
    pub fn advance(&mut self, now: Time, out: &mut Outbox) {
        if now >= self.inquiry_due() {
            self.last_inquiry = now;
            self.allowance.spend(now, &self.map);
            out.push_back((self.next_monitor().into(), self.subscription(false)));
        }
        let must_ask = self.asked.is_none() && take(&mut self.must_ask);
        if must_ask && self.is_behind() && self.term.is_some() {
            self.poll(now, out);
        } else if now >= self.poll_due() {
            if self.is_in_a_hurry() {
                self.allowance.spend(now, &self.map);
            }
            self.poll(now, out);
        }
    }

    /// Something else is going to the leader now, so checking in early costs no packet.
    pub fn ride_along(&mut self, now: Time, out: &mut Outbox) {
        if self.last_poll.is_some_and(|last| now - last >= POLL / 2) {
            self.poll(now, out);
        }
    }

    /// The leader is being asked to act, so if it has gone, that must be found out soon.
    pub fn check_leader(&mut self, now: Time, out: &mut Outbox) {
        if self.asked.is_none() && self.last_poll.is_some_and(|last| now - last >= OVERDUE * 2) {
            self.poll(now, out);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) {
        if self.asked.is_some_and(|asked| now - asked >= PATIENCE) {
            self.try_next();
        }
        let have = self.map.epoch;
        (self.named, self.must_ask) = (Epoch(0), false);
        let lost = take(&mut self.sent) > have;
        for node in [self.stand_in(), self.informant(now)].into_iter().flatten() {
            self.stand_ins.retain(|asked| *asked != node);
            self.stand_ins.truncate(2 * COPIES - 1);
            self.stand_ins.push_front(node);
            out.push_back((node, self.subscription(lost)));
        }
        out.push_back((self.monitor.into(), self.subscription(lost)));
        self.asked.get_or_insert(now);
        self.unled_since.get_or_insert(now);
        if self.term.is_none() {
            self.retry = RETRY.min(self.retry * 3 / 2);
        }
        self.last_poll = Some(now);
    }

    fn subscription(&self, lost: bool) -> Message {
        let (have, seen) = (self.map.epoch, self.signature.clone());
        Message::Map(MapMessage::Subscribe { have, lost, seen })
    }

    /// When [`Self::advance`] next has something to do.
    pub fn poll_timeout(&self) -> Time {
        self.poll_due().min(self.inquiry_due())
    }

    /// A leader that has been paused closes no link, and its successor cannot call first.
    fn inquiry_due(&self) -> Time {
        match self.asked {
            Some(asked) if self.term.is_some() && self.next_monitor() != self.monitor => {
                (asked + OVERDUE).max(self.last_inquiry + RETRY).max(self.allowance.next_turn())
            }
            _ => Time::NEVER,
        }
    }

    fn poll_due(&self) -> Time {
        let after = |wait| self.last_poll.map_or(Time(0), |last| last + wait);
        if self.is_in_a_hurry() {
            after(if self.term.is_none() { self.retry } else { RETRY })
                .max(self.allowance.next_turn())
        } else {
            after(POLL)
        }
    }

    fn is_in_a_hurry(&self) -> bool {
        self.term.is_none() || self.is_behind()
    }

    /// A node is sent the next steps after `have`, since it could not tell whether a whole map is of the
    /// history that it knows. A gateway is sent them if they suffice, and otherwise, now and then, the map.
    fn pass_on(&mut self, now: Time, to: Peer, have: Epoch, out: &mut Outbox) {
        let mut send = |message| out.push_back((to, Message::Map(message)));
        let missed = self.steps.after(have);
        // With summaries, a split would make a gateway's old roles look current.
        let suffice = !self.map.settings.summaries
            && missed.len() as u64 >= self.map.epoch.0.saturating_sub(have.0);
        if suffice || !matches!(to, Peer::Gateway(_)) {
            missed.into_iter().for_each(send);
        } else if have < self.map.epoch && now >= self.next_whole {
            self.next_whole = now + REST_FOR_EACH_GROUP * self.map.groups.len().clamped::<u32>();
            send(MapMessage::Whole(self.map.clone(), self.signature.clone()));
        }
    }

    fn keep(&mut self, delta: Arc<Delta>, signature: Arc<Signature>) {
        if self.node.is_some() {
            self.steps.insert(delta, signature);
            self.steps.trim(self.common);
        }
    }

    fn is_behind(&self) -> bool {
        self.wanted.0 > self.map.epoch
    }

    /// A node is asked for the map only while a monitor owes an answer.
    fn stand_in(&self) -> Option<Peer> {
        self.wanted.1.filter(|_| self.is_behind() && (self.term.is_none() || self.asked.is_some()))
    }

    /// A node to ask besides, and not always the same. A lane asks though it knows of no later map,
    /// since nobody would tell it of a node that has restarted and waits for its proofs.
    fn informant(&self, now: Time) -> Option<Peer> {
        let is_bereft = self.unled_since.is_some_and(|since| now - since >= BEREFT);
        let draw = |node: &NodeId| mix(now.0 ^ u64::from(node.0));
        let node = match self.node {
            _ if !is_bereft => None,
            None => {
                self.map.nodes.keys().copied().filter(|it| self.map.is_alive(*it)).min_by_key(draw)
            }
            Some(_) if !self.is_behind() => None,
            Some(own) => archivists(&self.map).filter(|node| *node != own).min_by_key(draw),
        };
        node.map(Peer::Node)
    }

    /// What can be believed of the news from a node. Checking takes time, so a node that has not been
    /// asked gets none, and nor does one that has sent a forgery since.
    fn vet(&mut self, node: NodeId, news: MapMessage) -> Option<MapMessage> {
        let place = self.stand_ins.iter().position(|asked| *asked == node.into())?;
        let (known, epoch) = (&self.map, self.map.epoch);
        match news {
            MapMessage::Delta(delta, _) if delta.epoch != epoch.next() => return None,
            MapMessage::Delta(_, signature) if !signature.follows(&self.signature) => return None,
            MapMessage::Whole(map, _) if map.epoch <= epoch => return None,
            MapMessage::Delta(ref delta, ref signature) if signature.covers_delta(known, delta) => {
                return Some(news);
            }
            MapMessage::Whole(mut map, signature) if signature.covers_map(known, &map) => {
                if map.settings.summaries {
                    keep_foreign_roles(Arc::make_mut(&mut map), known, node);
                }
                return Some(MapMessage::Whole(map, signature));
            }
            _ => {}
        }
        self.stand_ins.remove(place);
        None
    }

    fn take_in(&mut self, now: Time, from: Peer, news: MapMessage) -> Option<MapNews> {
        match news {
            MapMessage::Delta(delta, signature) => self.apply(now, from, delta, signature),
            MapMessage::Whole(map, signature)
                if map.epoch > self.map.epoch && map.is_well_formed() =>
            {
                self.signature = signature;
                let old = std::mem::replace(&mut self.map, map);
                self.keep_later_roles(&old);
                self.last_poll = None;
                self.take_early_roles();
                Some(MapNews::Everything)
            }
            _ => None,
        }
    }

    /// A map from a node may have older roles than ours had. To go back to those would let a read
    /// reach a member that has since been dropped, after a write that it lacks.
    fn keep_later_roles(&mut self, old: &Map) {
        for (id, group) in old.all_groups().filter(|_| old.settings.summaries) {
            if self.map.group(id).is_some_and(|new| new.interval < group.interval) {
                Arc::make_mut(&mut self.map).change(&Change::Group(id, group.clone()));
            }
        }
    }

    fn take_summary(
        &mut self,
        now: Time,
        from: Peer,
        after: Epoch,
        delta: Arc<Delta>,
        signature: Arc<Signature>,
    ) -> Option<MapNews> {
        if after != self.map.epoch {
            self.want(now, delta.epoch, from);
            return None;
        }
        Arc::make_mut(&mut self.map).apply_summary(&delta).ok()?;
        self.signature = signature;
        if delta.changes.len() >= LARGE_NEWS {
            self.last_poll = None;
        }
        self.take_early_roles();
        Some(MapNews::Delta(delta))
    }

    /// Roles are taken only once the map has reached their epoch, so no later news can undo them.
    fn take_roles(&mut self, now: Time, from: Peer, roles: Vec<Roles>) -> Option<MapNews> {
        let mut changes = Vec::new();
        for roles in roles {
            if roles.interval <= self.map.epoch {
                changes.extend(self.recast(from, &roles));
            } else if self.map.group(roles.group).is_some() {
                self.need(now, roles.interval, from);
                self.early_roles.insert(roles.group, (from, roles));
            }
        }
        let delta = (!changes.is_empty()).then_some(Delta { epoch: self.map.epoch, changes })?;
        Some(MapNews::Delta(Arc::new(delta)))
    }

    /// These are in no news. Only gateways keep any, and they look over their requests after all news.
    fn take_early_roles(&mut self) {
        let epoch = self.map.epoch;
        let due = self.early_roles.extract_if(.., |_, (_, roles)| roles.interval <= epoch);
        for (_, (from, roles)) in due.collect::<Vec<_>>() {
            self.recast(from, &roles);
        }
    }

    fn recast(&mut self, from: Peer, roles: &Roles) -> Option<Change> {
        let may_know = |group: &Group| match from {
            Peer::Monitor(_) => true,
            Peer::Node(node) => group.informs(node),
            Peer::Gateway(_) => false,
        };
        let change = Change::Group(roles.group, self.map.recast(roles).filter(may_know)?);
        Arc::make_mut(&mut self.map).change(&change);
        Some(change)
    }

    fn apply(
        &mut self,
        now: Time,
        from: Peer,
        delta: Arc<Delta>,
        signature: Arc<Signature>,
    ) -> Option<MapNews> {
        if delta.epoch != self.map.epoch.next() {
            self.want(now, delta.epoch, from);
            return None;
        }
        let groups = self.map.groups.len();
        Arc::make_mut(&mut self.map).apply(&delta).ok()?;
        if delta.changes.len() >= LARGE_NEWS || self.map.groups.len() != groups {
            self.last_poll = None;
        }
        self.keep(delta.clone(), signature.clone());
        self.signature = signature;
        Some(if self.map.groups.len() == groups {
            MapNews::Delta(delta)
        } else {
            MapNews::Everything
        })
    }

    fn follow_redirect(
        &mut self,
        now: Time,
        from: MonitorId,
        leader: Option<(MonitorId, SocketAddr)>,
    ) {
        self.leader.take_if(|believed| *believed == from);
        let is_successor = self.asked.is_some()
            && from == self.next_monitor()
            && leader.is_some_and(|(id, _)| id != self.monitor && Some(id) != self.leader);
        match leader {
            _ if from != self.monitor && !is_successor => {}
            Some((leader, address)) => {
                self.seeds.insert(leader, address);
                // An election is over sooner, and has no use for more messages.
                let is_cut_off = self.unled_since.is_some_and(|since| now - since >= PATIENCE * 2);
                self.relay = is_cut_off.then_some(from);
                (self.monitor, self.leader) = (leader, Some(leader));
                (self.term, self.asked, self.last_poll) = (None, None, None);
            }
            None => self.try_next(),
        }
    }

    fn next_monitor(&self) -> MonitorId {
        let unled_for = self.last_poll.zip(self.unled_since).map(|(last, first)| last - first);
        let needs_seeds = self.map.monitors.is_empty() || unled_for >= Some(ADRIFT);
        let known = self.map.monitors.keys().chain(self.seeds.keys().filter(|_| needs_seeds));
        *known.min_by_key(|id| (**id <= self.monitor, **id)).expect("there is a monitor")
    }

    fn try_next(&mut self) {
        self.monitor = self.next_monitor();
        (self.term, self.asked) = (None, None);
    }
}

/// With summaries no signature covers roles, and `sender` speaks only for its own groups. The others
/// keep the interval that was `known`, so that the true roles are news when one of their nodes tells them.
fn keep_foreign_roles(map: &mut Map, known: &Map, sender: NodeId) {
    for (group, old) in map.groups.iter_mut().zip(known.groups.iter().cycle()) {
        if !group.informs(sender) || group.interval > map.epoch {
            let may_still_act = old.acting.iter().all(|node| group.informs(*node));
            let acting = if may_still_act { &old.acting } else { &group.acting };
            *group = group.with_roles(acting.clone(), old.interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_monitors_of_the_file_are_asked_once_those_of_the_map_have_long_been_silent() {
        let [old, new] = [1, 7].map(|id| BTreeMap::from([(MonitorId(id), ([0; 4], 1).into())]));
        let mut feed = MapFeed::new(old.clone());
        Arc::make_mut(&mut feed.map).monitors = old;
        feed.add_seeds(&new);
        let found = (0..1000).map(|step| Time(0) + RETRY * step).find(|&now| {
            let mut out = Outbox::new();
            feed.advance(now, &mut out);
            out.iter().any(|(to, _)| *to == MonitorId(7).into())
        });
        assert!((ADRIFT..ADRIFT * 2).contains(&(found.unwrap() - Time(0))));
    }

    #[test]
    fn a_whole_map_from_a_node_changes_the_roles_only_in_that_node_s_groups() {
        let group = |acting: &[u32], home: [u32; 3], interval| {
            let home: ballast_map::Members = home.map(NodeId).into();
            let whole = Group { acting: home.clone(), home, ..Group::default() };
            whole.with_roles(acting.iter().copied().map(NodeId).collect(), Epoch(interval))
        };
        let (own, foreign) = (group(&[1, 2, 3], [1, 2, 3], 4), group(&[4, 5, 6], [4, 5, 6], 4));
        let known = Map { groups: vec![own.clone(), foreign.clone()], ..Map::default() };
        // The groups have split since, and the last has moved.
        let offered = [
            group(&[2, 1], [1, 2, 3], 9),
            group(&[6, 5], [4, 5, 6], 9),
            group(&[2, 1], [1, 2, 3], u64::MAX),
            group(&[7, 5], [7, 5, 6], 9),
        ];
        let mut map = Map { epoch: Epoch(9), groups: offered.to_vec(), ..Map::default() };
        keep_foreign_roles(&mut map, &known, NodeId(1));
        assert_eq!(map.groups, [offered[0].clone(), foreign, own, group(&[7, 5], [7, 5, 6], 4)]);
    }

    #[test]
    fn an_epoch_that_is_needed_while_the_leader_is_being_asked_is_asked_for_next() {
        let (leader, node, now) = (MonitorId(1), Peer::Node(NodeId(1)), Time(1));
        let mut feed = MapFeed::new([(leader, ([0; 4], 1).into())].into());
        let polls = |feed: &mut MapFeed| {
            let mut out = Outbox::new();
            feed.advance(now, &mut out);
            out.len()
        };
        let answer = |feed: &mut MapFeed| {
            let leading = MapMessage::Leading { term: 1, epoch: feed.map.epoch, common: Epoch(0) };
            feed.handle(now, leader.into(), leading, &mut Outbox::new());
        };
        assert_eq!(polls(&mut feed), 1);
        answer(&mut feed);
        feed.need(now, Epoch(5), node);
        assert_eq!(polls(&mut feed), 1);
        feed.need(now, Epoch(6), node);
        assert_eq!(polls(&mut feed), 0);
        answer(&mut feed);
        assert_eq!(polls(&mut feed), 1);
        // The leader has now had its chance to know of it, so the node was wrong.
        answer(&mut feed);
        assert_eq!((polls(&mut feed), feed.is_behind()), (0, false));
    }
}
