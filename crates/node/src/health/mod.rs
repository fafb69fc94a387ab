//! A node watches its own disk, and asks for a leave when it stalls.
//!
//! Its disk may have stopped, but its thread has not, and nobody else can time the disk without timing
//! a network and a queue as well. `disk` says how long tenants have waited, `standard` how long is too
//! long, and `condition` what has lately been amiss. A `trial` tries a disk that tenants do not, and
//! a `roll_call` comes before each request. Peers that fall silent are the business of the [`Watch`].
//!
//! The disk is timed by a clock that stands still while the node's thread is overdue, so a wait for a
//! processor is never put down to it. Such times are called `awake` here.

mod condition;
mod disk;
mod roll_call;
mod standard;
mod trial;

use std::collections::VecDeque;
use std::mem::replace;
use std::time::Duration;

use ballast_map::{Epoch, Map, NodeId, NodeState, Time};
use ballast_store::Store;
use ballast_store::device::{Io, IoId};
use ballast_wire::control::FromNode;
use ballast_wire::leave::Leave;
use ballast_wire::vitals::{Symptoms, Vitals, Weather};
use ballast_wire::watch::{FAR, Watch, ping};
use ballast_wire::{Budget, Histogram, MapFeed, Message, Outbox, Price};

use self::condition::{Condition, TRAIL};
use self::disk::{Disk, Kind, Wait};
use self::roll_call::RollCall;
use self::standard::Standard;
use self::trial::Trial;

const VITALS_EVERY: Duration = Duration::from_millis(900);
/// How often the disk and the link are tried: with every other heartbeat, and while they are in doubt.
const ROUTINE: Duration = Duration::from_millis(300);
const CLOSE_WATCH: Duration = Duration::from_millis(20);
const MAX_PINGS: usize = 32;
/// The shortest and longest waits before a leave is asked for again.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));
/// A node that leaves more often than this stays out for longer, so that tenants feel few onsets.
const LEAVE: Price = Price::one_in(Duration::from_millis(200), 8);

#[derive(Default)]
pub(crate) struct Health {
    pub watch: Watch,
    disk: Disk,
    standard: Standard,
    condition: Condition,
    trial: Trial,
    /// For how long in all the thread has been overdue, and when it next is, by the clock that omits that.
    overdue: Duration,
    due: Option<Time>,
    /// When the disk, and the link, were last tried; and how many peers have had their turn.
    tried: [Time; 2],
    turns: usize,
    /// The tries of the link since the last that was answered, the latest first.
    pings: VecDeque<(NodeId, Time)>,
    /// With when it began.
    roll_call: Option<(Time, RollCall)>,
    /// When a leave may next be asked for, and how long that wait was.
    next_ask: (Time, Duration),
    leaves: Budget,
    stays_out_until: Time,
    /// It has been down, and counts as still being sent what it missed until then.
    replays_until: Time,
    /// As of the last map.
    touched: Epoch,
    epoch: Epoch,
    term: Option<u64>,
    is_down: bool,
    last_heartbeat: Time,
    last_vitals: Time,
    is_saturated: bool,
}

impl Health {
    /// The next operation for the disk: a trial's, or else the one that `next` gives.
    pub fn poll_io(&mut self, now: Time, next: impl FnMut() -> Option<Io>) -> Option<Io> {
        let awake = self.awake(now);
        let io = self.trial.poll_io(awake, self.disk.is_empty(), next)?;
        self.disk.start(awake, &io, if self.trial.is_its_own(&io) { awake + TRAIL } else { awake });
        self.due = self.due.map(|due| due.min(self.next_look(awake)));
        Some(io)
    }

    /// Returns whether the operation was a trial's, of which the store knows nothing.
    pub fn handle_io(&mut self, now: Time, id: IoId, succeeded: bool) -> bool {
        let awake = self.awake(now);
        if let Some((operation, wait)) = self.disk.finish(awake, id) {
            self.condition.handle_operation(awake, operation, &mut self.standard);
            if let Some(wait) = wait {
                if self.is_stall(awake, wait) {
                    self.condition.handle_stall(awake, wait, &self.standard);
                }
                self.standard.note_disk_wait(now, wait.kind, self.length_of(awake, wait));
            }
            if !succeeded && operation.kind.is_some() {
                self.condition.handle_failure();
            }
        }
        self.trial.handle_io(id)
    }

    pub fn disk_waits(&self) -> [Histogram; 2] {
        self.disk.totals()
    }

    /// For a pong. A node that does not serve yet has none, and so passes no roll call.
    pub fn weather(&mut self, now: Time) -> Option<Weather> {
        let awake = self.awake(now);
        // A wait that has yet to end is likely to last as long again.
        let waiting = self.disk.wait().map_or(Duration::ZERO, |it| self.length_of(awake, it) * 2);
        self.due.map(|_| Weather {
            hiccup: self.standard.own_hiccup().into(),
            disk: Kind::BOTH.map(|kind| self.condition.latest(kind).max(waiting).into()),
            queueing: self.watch.queueing().into(),
            round_trip: self.watch.round_trip().into(),
        })
    }

    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64, weather: Weather) {
        self.watch.handle_pong(now, token, weather);
        self.standard.hear(now, node, weather);
        let sent = Time(token);
        self.roll_call.iter_mut().for_each(|(_, call)| call.handle_pong(node, sent));
        // Otherwise any peer could make this node think its own link slow.
        if let Some(place) = self.pings.iter().position(|ping| *ping == (node, sent)) {
            self.pings.truncate(place);
            let (awake, hiccups) = (self.awake(now), self.standard.peers_hiccup() * 3);
            let allowed = (FAR + weather.round_trip.get() * 2).max(hiccups)
                + weather.queueing.get().max(self.watch.queueing());
            self.condition.handle_pong(awake, now - (sent + allowed));
            self.watch.handle_round_trip(node, now - sent, self.is_saturated);
        }
    }

    /// A clock that omits the time for which the thread has been overdue.
    pub fn clock(&self, now: Time) -> Time {
        (now - self.overdue).min(self.due.unwrap_or(Time::NEVER))
    }

    /// An entry has come that was committed long since. Those may fill the link of a node that has been
    /// down, so it takes no tenant's work until they have stopped.
    pub fn note_replay(&mut self, now: Time) {
        if now < self.replays_until {
            self.replays_until = now + TRAIL;
        }
    }

    /// The leader says that peers keep finding this node late.
    pub fn stay_out(&mut self, until: Time) {
        self.stays_out_until = until;
    }

    /// Whether this node, which is on leave, keeps up again.
    ///
    /// A group may have to choose among sidelined nodes, so one of those is on leave only for stalls.
    pub fn may_return(&self, now: Time, map: &Map, own: NodeId) -> bool {
        let awake = self.clock(now);
        let is_prompt = match map.state_of(own) {
            NodeState::Sidelined => {
                let any = Wait { since: awake, bulk: 0, kind: Kind::Append };
                self.condition.latest(Kind::Append) < self.standard.stall_after(any)
                    && self.condition.last_stall.is_none_or(|ended| awake - ended >= ROUTINE)
            }
            _ => self.condition.disk_doubted_since().is_none() && now >= self.stays_out_until,
        };
        is_prompt
            && !self.is_down
            && self.touched == map.leaves.touched(own)
            && self.stall(awake).is_none()
            && self.condition.link_doubted_since().is_none()
            && now >= self.leaves.ready_at(LEAVE).max(self.replays_until)
    }

    /// For a heartbeat, about once a second.
    pub fn poll_vitals(&mut self, now: Time, is_saturated: bool) -> Option<Box<Vitals>> {
        let awake = self.awake(now);
        self.is_saturated = is_saturated;
        (now - self.last_vitals >= VITALS_EVERY).then(|| {
            Box::new(Vitals {
                window: now - replace(&mut self.last_vitals, now),
                alone: self.condition.alone().into(),
                at_best: self.condition.at_best(&self.standard).into(),
                hiccup: self.standard.own_hiccup().max(self.watch.queueing()).into(),
                is_saturated,
                ..self.disk.report(awake)
            })
        })
    }

    /// For every heartbeat.
    pub fn poll_symptoms(&mut self, now: Time) -> Option<Box<Symptoms>> {
        self.standard.note_hiccup(now, Duration::ZERO);
        let window = now - replace(&mut self.last_heartbeat, now);
        let symptoms =
            Symptoms { late: self.watch.take_late(now), ..self.condition.report(window) };
        (symptoms != Symptoms::default()).then(|| Box::new(symptoms))
    }

    pub fn poll_timeout(&self) -> Time {
        self.due.map_or(Time::NEVER, |due| due + self.overdue)
    }

    /// The node does not serve, so nothing here is due.
    pub fn rest(&mut self) {
        self.due = None;
    }

    /// Ends a turn. A node on leave `is_awaited` if it has begun to return: this one by any primary,
    /// and another by this one.
    pub fn advance(
        &mut self,
        now: Time,
        store: &mut Store,
        feed: &mut MapFeed,
        is_awaited: impl Fn(&Map, NodeId) -> bool,
        out: &mut Outbox,
    ) {
        let (awake, own, map) = (self.awake(now), store.label().node, feed.map());
        if (map.epoch, feed.term()) != (replace(&mut self.epoch, map.epoch), self.term) {
            self.follow(now, feed, own);
        }
        self.condition.count(awake, self.stall(awake), &self.standard);
        let has_copies = || {
            map.groups_of(own).iter().any(|id| map.group(*id).is_some_and(|it| it.involves(own)))
        };
        let mut due =
            self.try_disk(awake, store, has_copies).min(self.try_link(now, map, own, out));
        let mut leave = None;
        if self.may_be_in_trouble(now)
            && map.settings.isolation
            && map.is_alive(own)
            && (!map.is_lagging(own) || is_awaited(map, own))
        {
            leave = self.ask(now, map, own, out);
            due = due.min(if awake < self.next_ask.0 { self.next_ask.0 } else { Time::NEVER });
        } else {
            self.roll_call = None;
        }
        let accusations = self.watch.advance(now, feed, |node| is_awaited(map, node), out);
        let accusations = (!accusations.is_empty()).then_some(FromNode::Accusations(accusations));
        for message in leave.into_iter().chain(accusations) {
            out.push_back((feed.monitor(), Message::FromNode(message)));
            feed.check_leader(now, out);
        }
        let call = self.roll_call.as_ref().map_or(Time::NEVER, |(_, call)| call.poll_timeout());
        let others = call.min(self.watch.poll_timeout()) - self.overdue;
        self.due = Some(due.min(others).min(self.next_look(awake)));
    }

    fn follow(&mut self, now: Time, feed: &MapFeed, own: NodeId) {
        let touched = feed.map().leaves.touched(own);
        if touched != replace(&mut self.touched, touched) {
            let has_asked = !self.next_ask.1.is_zero();
            (self.next_ask, self.roll_call) = Default::default();
            if feed.map().is_lagging(own) {
                if !has_asked {
                    self.condition.handle_accusation();
                }
                self.leaves.spend(now, LEAVE);
                self.condition.doubt_link(now - self.overdue);
                self.tried = [Time(0); 2];
            }
        }
        let is_down = !feed.map().is_alive(own);
        if replace(&mut self.is_down, is_down) {
            self.replays_until = now + TRAIL;
        }
        if feed.term() != replace(&mut self.term, feed.term()) && self.term.is_some() {
            self.next_ask = Default::default();
        }
    }

    /// Returns when to do so again at the latest.
    fn try_disk(&mut self, awake: Time, store: &mut Store, has_copies: impl Fn() -> bool) -> Time {
        let doubted = self.condition.disk_doubted_since();
        if awake - self.tried[0] >= between_tries(awake, doubted) {
            self.tried[0] = awake;
            let drains = doubted.is_some_and(|it| awake - it >= CLOSE_WATCH);
            if doubted.is_some() || has_copies() {
                self.trial.begin(
                    awake,
                    store,
                    drains.then(|| self.standard.late_after(Kind::Append)),
                );
            }
        }
        doubted
            .map_or(awake + ROUTINE, |_| self.tried[0] + between_tries(awake, doubted))
            .min(self.trial.poll_timeout())
    }

    /// The same for the link. Its peers take turns, unless they are in trouble and others are not.
    fn try_link(&mut self, now: Time, map: &Map, own: NodeId, out: &mut Outbox) -> Time {
        let awake = now - self.overdue;
        let doubted =
            self.condition.link_doubted_since().or(map.is_lagging(own).then_some(Time(0)));
        if awake - self.tried[1] >= between_tries(awake, doubted)
            || self.tried[0] == awake && self.tried[1] < awake
        {
            (self.tried[1], self.turns) = (awake, self.turns.wrapping_add(1));
            let groups = map.groups_of(own);
            let (before, after) = groups.split_at(self.turns / 2 % groups.len().max(1));
            let members = after.iter().chain(before).filter_map(|id| map.group(*id));
            let peers =
                members.flat_map(|group| group.home.iter().copied()).filter(|it| *it != own);
            let peers = peers.filter(|peer| map.is_alive(*peer)).skip(self.turns % 2).take(4);
            let trouble = |it: &NodeId| map.is_lagging(*it) || map.state_of(*it) != NodeState::Up;
            match peers.min_by_key(trouble) {
                Some(peer) => {
                    self.pings.truncate(MAX_PINGS - 1);
                    self.pings.push_front((peer, now));
                    out.push_back(ping(now, peer));
                }
                None => self.condition.handle_pong(awake, Duration::ZERO),
            }
        }
        doubted.map_or(Time::NEVER, |_| self.tried[1] + between_tries(awake, doubted))
    }

    /// Whether a wait is half way to being a stall, or there is a trouble that lasts.
    fn may_be_in_trouble(&self, now: Time) -> bool {
        let is_long = |it: Wait| now - self.overdue >= it.since + self.standard.stall_after(it) / 2;
        let is_calling = self.roll_call.is_some();
        is_calling || self.disk.wait().is_some_and(is_long) || self.has_lasting_trouble(now)
    }

    fn has_lasting_trouble(&self, now: Time) -> bool {
        self.condition.trails() || now < self.stays_out_until
    }

    /// The roll is called half way to a stall, so that it costs no time. If the answers show that peers
    /// are as slow, the stall recedes, and the roll is called again later.
    fn ask(&mut self, now: Time, map: &Map, own: NodeId, out: &mut Outbox) -> Option<FromNode> {
        let awake = now - self.overdue;
        let (since, patience) = match self.disk.wait() {
            _ if self.has_lasting_trouble(now) && map.state_of(own) == NodeState::Up => {
                Default::default()
            }
            Some(wait) => (wait.since, self.standard.stall_after(wait)),
            None => (Time::NEVER, Duration::ZERO),
        };
        self.roll_call.take_if(|(began, _)| {
            *began < since + patience / 3 || awake - *began > patience + ASK_AGAIN.1
        });
        if self.roll_call.is_none() && awake >= (since + patience / 2).max(self.next_ask.0) {
            let call = RollCall::begin(now, map, own, self.watch.round_trip(), out);
            self.roll_call = Some((awake, call));
        }
        let (began, call) = self.roll_call.as_mut()?;
        let has_passed = call.advance(now, out);
        if awake < since + patience {
            return None;
        }
        if !has_passed {
            // Nobody should be told that it is safe to stop this node's fellows meanwhile.
            let is_news = awake - *began >= ASK_AGAIN.0 && !replace(&mut call.is_known, true);
            return is_news.then_some(FromNode::Stuck);
        }
        let pause = (self.next_ask.1 * 2).clamp(ASK_AGAIN.0, ASK_AGAIN.1);
        (self.roll_call, self.next_ask) = (None, (awake + pause, pause));
        self.stall(awake).into_iter().for_each(|wait| self.condition.doubt_disk(awake, wait));
        tracing::debug!(?patience, "asking for a leave");
        Leave::of(map, own).map(FromNode::Leave)
    }

    fn awake(&mut self, now: Time) -> Time {
        let awake = now - self.overdue;
        let Some(due) = self.due.filter(|due| *due < awake) else { return awake };
        self.overdue += awake - due;
        self.condition.handle_pause(due, awake - (due + self.standard.peers_hiccup() * 8));
        self.standard.note_hiccup(now, awake - due);
        due
    }

    /// When to look at the disk again: half way to a stall, at the stall, and whenever the oldest
    /// operation's age has doubled. So a pause of the thread cannot make a prompt one seem late.
    fn next_look(&self, awake: Time) -> Time {
        let Some(wait) = self.disk.wait() else { return Time::NEVER };
        let patience = self.standard.stall_after(wait);
        let doubled = awake + self.disk.age(awake).max(self.standard.late_after(wait.kind));
        let looks = [patience / 2, patience].map(|after| wait.since + after);
        looks.into_iter().filter(|look| *look > awake).fold(doubled, Time::min)
    }

    fn length_of(&self, awake: Time, wait: Wait) -> Duration {
        (awake - wait.since).saturating_sub(self.standard.time_for_bulk(wait))
    }

    fn is_stall(&self, awake: Time, wait: Wait) -> bool {
        awake - wait.since >= self.standard.stall_after(wait)
    }

    fn stall(&self, awake: Time) -> Option<Wait> {
        self.disk.wait().filter(|wait| self.is_stall(awake, *wait))
    }
}

/// A part that has long been in doubt is unlikely to recover in the next moment.
fn between_tries(awake: Time, doubted: Option<Time>) -> Duration {
    match doubted {
        Some(since) if awake - since < ROUTINE => CLOSE_WATCH,
        Some(_) => TRAIL / 2,
        None => ROUTINE,
    }
}
