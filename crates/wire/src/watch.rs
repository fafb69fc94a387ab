//! Noticing within milliseconds that a node has gone silent, and adding up how late the others are.
//!
//! A node is blamed only beside another that did better at the same moment. One that owes an answer
//! is pinged, and then so are two *controls*. It is accused if a control answers and it does not. So a
//! process that is itself paused, starved or behind a slow link accuses nobody. Disks play no part
//! here: a ping does not touch one, and an answer says how long it waited for one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{NodeId, Peer, Time};
use rustc_hash::FxHashMap;

use crate::vitals::{Accusation, Late, Weather};
use crate::{Allowance, Budget, Decay, MapFeed, Message, Outbox, Price};

/// The least by which one answer can be said to come after another.
const GRAIN: Duration = Duration::from_micros(250);
/// An answer is late if it is on its way for this long, plus twice as long as another.
const SLACK: Duration = Duration::from_millis(1);
/// A healthy node may be this much further away than others.
pub const FAR: Duration = Duration::from_millis(2);
/// The first message to a node may have to wait for keys.
const INTRODUCTION: Duration = Duration::from_millis(50);
/// A longer wait was for a crash, a pause or a cut, and is no sign of slowness.
const ABSENCE: Duration = Duration::from_secs(1);
const UNEVENNESS: u32 = 64;
/// An accusation was a false alarm if the silence ended within this long. Each of those beyond the first
/// few makes the next wait for a [`SLACK`] longer, up to this long.
const FALSE_ALARM: (Duration, f64) = (Duration::from_millis(10), 2.0);
/// Under load some answer is always overdue.
const SUSPICION: Price = Price::one_in(Duration::from_millis(4), 32);

/// One process's record of the nodes that it waits for.
#[derive(Default)]
pub struct Watch {
    nodes: FxHashMap<NodeId, Record>,
    usual: Median,
    /// For how long the quicker copy's answer is usually on its way.
    transit: Median,
    /// What the last few routine pings took. The quickest is taken to have met no queue.
    pings: [Duration; 8],
    /// When each node that owes an answer is to be suspected, in the order in which they were asked.
    debts: VecDeque<(NodeId, Time)>,
    suspects: BTreeMap<NodeId, Suspect>,
    suspicions: Budget,
    /// The last nodes to answer, the latest first, and how long that was on its way.
    controls: [Option<(NodeId, Duration)>; 3],
    late: BTreeMap<NodeId, Lateness>,
    allowance: Allowance,
    false_alarms: Decay<10_000>,
    /// A new leader has heard no accusation yet.
    term: Option<u64>,
    /// When this process last came back from not running.
    awake_since: Time,
}

#[derive(Default)]
struct Record {
    wait: Median,
    transit: Median,
    /// Since when it has owed an answer and said nothing, and when that is too long.
    debt: Option<(Time, Time)>,
    has_spoken: bool,
}

struct Suspect {
    since: Time,
    /// When the present round of pings began, and when the next does.
    round: (Time, Time),
    step: Step,
    /// The leader has asked about it, and is yet to be told.
    is_checked: bool,
    was_accused: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Pinged,
    /// The controls were pinged then. Once one has answered, the suspect has a deadline.
    Compared(Time, Time),
    Accused,
}

#[derive(Default)]
struct Lateness {
    by: Duration,
    /// As of the last late answer.
    moments: u32,
    until: Time,
}

/// A running median. It steps towards each sample by a fixed ratio.
#[derive(Clone, Copy, Default)]
struct Median(u64);

impl Median {
    fn record(&mut self, sample: Duration) {
        let (sample, step) = (sample.as_nanos().clamped::<u64>(), self.0 / 16 + 1);
        self.0 = if self.0 == 0 { sample } else { sample.clamp(self.0 - step, self.0 + step) };
    }

    fn get(self) -> Duration {
        Duration::from_nanos(self.0)
    }
}

impl Lateness {
    fn moments(&self, now: Time) -> u32 {
        let moment = |time: Time| time.0 / Late::MOMENT.as_nanos().exact::<u64>();
        self.moments.unbounded_shl(moment(now).saturating_sub(moment(self.until)).clamped())
    }

    fn add(&mut self, now: Time, by: Duration) {
        self.by += by.min(now - self.until);
        (self.moments, self.until) = (self.moments(now), now);
    }
}

impl Watch {
    /// How long an answer may take, from a node that is no slower than most.
    pub fn patience(&self) -> Duration {
        patience(self.usual)
    }

    /// See [`Weather::round_trip`].
    pub fn round_trip(&self) -> Duration {
        self.controls.iter().flatten().take(2).map(|(_, took)| *took).min().unwrap_or_default()
    }

    /// See [`Weather::queueing`]. Where links are full, the busiest has many times the usual queue.
    pub fn queueing(&self) -> Duration {
        self.transit.get().saturating_sub(self.unloaded() * 2 + GRAIN) * UNEVENNESS
    }

    /// How long the last answer from any other node was on its way.
    pub fn transit_beside(&self, node: NodeId) -> Option<Duration> {
        self.controls.iter().flatten().find(|(other, _)| *other != node).map(|(_, took)| *took)
    }

    /// A tenant waits for `node` from now on.
    pub fn expect(&mut self, now: Time, node: NodeId) {
        let record = self.nodes.entry(node).or_default();
        if record.debt.is_none() {
            let due = now + patience(Median(self.usual.0.max(record.wait.0)));
            record.debt = Some((now, due));
            self.debts.push_back((node, due));
        }
    }

    /// Somebody has accused `node`, and the leader asks for a second opinion.
    pub fn check(&mut self, now: Time, node: NodeId, out: &mut Outbox) {
        let has_spoken = self.nodes.get(&node).is_some_and(|record| record.has_spoken);
        let suspect = self.suspects.entry(node).or_insert(Suspect::new(now, now + INTRODUCTION));
        suspect.is_checked = true;
        if !has_spoken {
            out.push_back(ping(now, node));
        } else if matches!(suspect.step, Step::Accused) {
            suspect.round.1 = now;
        }
    }

    /// Anything at all has come from `node`.
    pub fn handle_heard(&mut self, now: Time, node: NodeId) {
        if now - self.next_suspicion() > SLACK {
            self.awake_since = now;
        }
        let record = self.nodes.entry(node).or_default();
        (record.debt, record.has_spoken) = (None, true);
        if let Some(Suspect { was_accused: true, since, .. }) = self.suspects.remove(&node)
            && now - since < FALSE_ALARM.0 + self.caution(now)
        {
            self.false_alarms.add(now, 1.0);
        }
        self.forget_paid_debts();
    }

    /// `node` has answered what was `sent` then, of which time it `spent` so much itself. Another's
    /// answer was on its way for as long as the `control`.
    pub fn handle_answer(
        &mut self,
        now: Time,
        node: NodeId,
        (sent, spent): (Time, Duration),
        control: Option<Duration>,
    ) {
        let (record, transit) =
            (self.nodes.entry(node).or_default(), (now - sent).saturating_sub(spent));
        record.wait.record(now - sent);
        self.usual.record(now - sent);
        if let Some(control) = control.filter(|_| transit > SLACK && sent >= self.awake_since) {
            let usual = record.transit.get().min(FAR).max(self.transit.get());
            let bar = SLACK + control.max(usual) * 2;
            if (bar..ABSENCE).contains(&transit) {
                let lateness = self.late.entry(node).or_default();
                lateness.add(now, transit - bar);
                lateness.moments |= 1;
            }
        }
        self.transit.record(control.unwrap_or(transit));
        if transit < FAR {
            record.transit.record(transit);
        }
        self.note_control(node, transit);
    }

    /// A routine ping to `node` has been answered. While tenants ask for more than can be done, a
    /// slower network is not believed: every path has a queue then.
    pub fn handle_round_trip(&mut self, node: NodeId, took: Duration, is_saturated: bool) {
        self.note_control(node, took);
        if took <= self.unloaded() || !is_saturated {
            self.pings.rotate_right(1);
            self.pings[0] = took;
        }
    }

    /// A ping's token is the time at which it was sent.
    pub fn handle_pong(&mut self, now: Time, token: u64, weather: Weather) {
        let (sent, took, caution) = (Time(token), now - Time(token), self.caution(now));
        // Medians take a while to show an overload, and the control may have met it already.
        let met = took.saturating_sub(self.unloaded() * 2 + SLACK).min(ABSENCE) * UNEVENNESS / 4;
        let queueing = self.queueing().max(weather.queueing.get()).max(met).max(self.patience());
        for (other, suspect) in &mut self.suspects {
            if let Step::Compared(asked, deadline) = &mut suspect.step
                && *asked == sent
            {
                let usual = self.nodes.get(other).map_or(Duration::ZERO, |it| it.transit.get());
                let allowed = GRAIN * 2 + caution + took.max(usual) * 5 / 4;
                let no_hiccup = suspect.since + weather.hiccup.get();
                *deadline = (suspect.round.0 + allowed.max(queueing)).max(no_hiccup).min(*deadline);
            }
        }
    }

    /// When [`Self::advance`] next has something to do.
    pub fn poll_timeout(&self) -> Time {
        let due = |suspect: &Suspect| match suspect.step {
            Step::Pinged => suspect.round.0 + GRAIN,
            Step::Compared(_, Time::NEVER) => suspect.round.1.max(suspect.round.0 + INTRODUCTION),
            Step::Compared(_, deadline) => deadline.max(self.allowance.next_turn()),
            Step::Accused => suspect.round.1,
        };
        self.suspects.values().map(due).fold(self.next_suspicion(), Time::min)
    }

    /// Sends the pings that are due, and returns what the leader is to be told now. A node on leave is
    /// accused only by a primary that `has_consented` to its return.
    pub fn advance(
        &mut self,
        now: Time,
        feed: &MapFeed,
        has_consented: impl Fn(NodeId) -> bool,
        out: &mut Outbox,
    ) -> Vec<Accusation> {
        let (map, mut accusations) = (feed.map(), Vec::new());
        if feed.term() > self.term {
            self.term = feed.term();
            self.suspects.values_mut().for_each(|suspect| suspect.round.1 = now);
        }
        if now < self.poll_timeout() {
            return accusations;
        }
        let matters = |node, is_checked: bool| {
            let is_awaited = is_checked || !map.is_lagging(node) || has_consented(node);
            map.settings.isolation && map.is_alive(node) && is_awaited
        };
        while now >= self.next_suspicion()
            && let Some((node, _)) = self.debts.pop_front()
        {
            let debt = self.nodes.get_mut(&node).and_then(|record| record.debt.take());
            let (since, _) = debt.expect("paid debts have been forgotten");
            if !self.suspects.contains_key(&node) && matters(node, false) {
                self.suspicions.spend(now, SUSPICION);
                self.suspects.insert(node, Suspect::new(since, now));
            }
            self.forget_paid_debts();
        }
        self.suspects.retain(|node, suspect| matters(*node, suspect.is_checked));
        for (&node, suspect) in &mut self.suspects {
            let silence = now - suspect.since;
            match suspect.step {
                Step::Pinged if now >= suspect.round.0 + GRAIN => {
                    let others = self.controls.iter().flatten().map(|(other, _)| *other);
                    let controls = others.filter(|it| *it != node && map.is_alive(*it)).take(2);
                    // One that has talked with no other node leaves the comparing to the witnesses.
                    let deadline = controls.clone().next().map_or(now + GRAIN, |_| Time::NEVER);
                    out.extend(controls.map(|control| ping(now, control)));
                    suspect.step = Step::Compared(now, deadline);
                }
                Step::Compared(_, deadline) if now >= deadline.max(self.allowance.next_turn()) => {
                    let has_consented = map.is_lagging(node) && has_consented(node);
                    accusations.push(Accusation { node, silence: silence.into(), has_consented });
                    (suspect.step, suspect.is_checked, suspect.was_accused) =
                        (Step::Accused, false, true);
                    suspect.round.1 = now + silence.min(ABSENCE);
                }
                Step::Compared(_, Time::NEVER) if now < suspect.round.0 + INTRODUCTION => {}
                Step::Compared(_, Time::NEVER) | Step::Accused if now >= suspect.round.1 => {
                    out.push_back(ping(now, node));
                    suspect.round = (now, now + silence.min(ABSENCE));
                    suspect.step = Step::Pinged;
                }
                _ => {}
            }
        }
        if !accusations.is_empty() {
            self.allowance.spend(now, map);
        }
        accusations
    }

    /// The few nodes that have been latest since this was last called.
    pub fn take_late(&mut self, now: Time) -> Vec<Late> {
        let report =
            |(node, it): (_, Lateness)| Late { node, by: it.by.into(), moments: it.moments(now) };
        let mut late: Vec<_> = std::mem::take(&mut self.late).into_iter().map(report).collect();
        late.sort_by_key(|late| Reverse(late.by));
        late.truncate(Late::MAX_IN_REPORT);
        late
    }

    fn unloaded(&self) -> Duration {
        self.pings.into_iter().filter(|took| !took.is_zero()).min().unwrap_or(ABSENCE)
    }

    fn caution(&self, now: Time) -> Duration {
        SLACK.mul_f64((self.false_alarms.get(now) - FALSE_ALARM.1).max(0.0)).min(FALSE_ALARM.0)
    }

    fn next_suspicion(&self) -> Time {
        let ready = |(_, due): &(NodeId, Time)| self.suspicions.ready_at(SUSPICION).max(*due);
        self.debts.front().map_or(Time::NEVER, ready)
    }

    fn forget_paid_debts(&mut self) {
        let is_paid = |(node, due): &mut (NodeId, Time)| {
            self.nodes[node].debt.is_none_or(|(_, present)| present != *due)
        };
        while self.debts.pop_front_if(is_paid).is_some() {}
    }

    fn note_control(&mut self, node: NodeId, transit: Duration) {
        let known = self.controls.iter().position(|it| it.is_some_and(|(it, _)| it == node));
        let place = known.unwrap_or(self.controls.len() - 1);
        self.controls[..=place].rotate_right(1);
        self.controls[0] = Some((node, transit));
    }
}

impl Suspect {
    /// It is first pinged when that is `due`.
    fn new(since: Time, due: Time) -> Self {
        Self {
            since,
            round: (since, due),
            step: Step::Accused,
            is_checked: false,
            was_accused: false,
        }
    }
}

fn patience(usual: Median) -> Duration {
    GRAIN * 2 + Duration::from_nanos(usual.0 + usual.0 / 4)
}

/// A ping whose pong will say when it was sent.
pub fn ping(now: Time, node: NodeId) -> (Peer, Message) {
    (Peer::Node(node), Message::Ping { token: now.0 })
}
