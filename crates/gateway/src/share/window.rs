//! How much one volume may have outstanding in the whole cluster.
//!
//! A node with a standing queue names a limit. The volume obeys the least that it has lately heard, and
//! each answer that names none widens it again. What does not fit waits here.
//!
//! A node takes several round trips to find a queue, and those grow with the queue. So at all times a
//! volume may have only an [`OPENING`] more outstanding than has lately been answered.
//!
//! A group may stall, and its pieces would then fill the window for ever. So those that take far
//! longer than the queue explains stop counting, and their group's other commands are set aside until it answers.
//! But a piece may wait for its own sake, as for a block whose only good copy is down. So in each
//! round trip one command goes all the same, and its answer frees the rest.

use std::time::Duration;

use ballast_map::Time;
use ballast_wire::share::{self, Outstanding, Stamp};
use rustc_hash::FxHashMap;

use super::backlog::Next;
use super::credit::Flow;

/// What an idle volume may send at once: 32 requests of one block.
const OPENING: f64 = 96.0;
/// Answers are remembered for this long or a round trip, so a busy volume rides out a sudden delay.
const MEMORY: Duration = Duration::from_millis(100);
/// A piece stops counting after once or twice so many of the longest recent round trips. With fewer,
/// the busiest node passes for stalled, and is sent more. That time is kept within [`PATIENCE`].
const ROUND_TRIPS: u32 = 4;
const PATIENCE: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(1));
/// A queue lengthens round trips gradually, and a stall all at once. So unless its node reports a
/// queue, an answer adds at most this to them, and no more than the time since the last.
const MAX_RISE: Duration = Duration::from_millis(10);
/// The part of its cost by which an answer widens the window.
const GROWTH: f64 = 0.25;
/// A window that is so many times what is outstanding limits nothing, and is forgotten.
const SLACK: f64 = 16.0;

/// Amounts are in the units of [`ballast_wire::share::cost`].
#[derive(Default)]
pub struct Window {
    outstanding: Outstanding,
    size: Option<f64>,
    /// What has lately been answered, as of `heard`.
    answered: f64,
    heard: Time,
    /// Through the node that has the queue, if one has.
    round_trip: Duration,
    /// The groups that owe answers.
    debtors: FxHashMap<Flow, Debtor>,
    /// Those for which commands are set aside.
    stalled: Vec<Flow>,
}

struct Debtor {
    pieces: u32,
    silent_since: Stamp,
    last_sent: Stamp,
    set_aside: Vec<Next>,
}

/// The part of the window that one piece holds.
#[derive(Clone, Copy, Default)]
pub struct Room {
    stamp: Stamp,
    pub cost: u32,
    /// Nothing if the window does not know of the piece.
    flow: Option<Flow>,
}

impl Window {
    pub fn outstanding(&self) -> u32 {
        self.outstanding.total()
    }

    /// One piece always fits.
    pub fn has_room(&mut self, now: Time) -> bool {
        self.outstanding.age(now, self.patience());
        let earned = OPENING + self.answered;
        f64::from(self.outstanding()) < self.size.map_or(earned, |size| size.clamp(1.0, earned))
    }

    /// When there may be room, if nothing is answered.
    pub fn next_room(&self) -> Time {
        self.outstanding.next_ageing(self.patience())
    }

    /// Whether some node has named one.
    pub fn has_limit(&self) -> bool {
        self.size.is_some()
    }

    pub fn is_stalled(&self, flow: Flow) -> bool {
        let is_recent = |stamp| self.outstanding.counts(stamp);
        self.debtors
            .get(&flow)
            .is_some_and(|it| !is_recent(it.silent_since) && is_recent(it.last_sent))
    }

    /// Whether a command may pass a full window. Until a node names a limit, the groups that have
    /// filled it may just have stalled, and one that owes nothing must not wait for them.
    pub fn spares(&self, flow: Flow) -> bool {
        !self.has_limit() && !self.debtors.contains_key(&flow)
    }

    /// The group that owes every answer, if one does.
    pub fn sole_debtor(&self) -> Option<Flow> {
        (self.debtors.len() == 1).then(|| self.debtors.keys().next().copied()).flatten()
    }

    /// Keeps a command until its stalled group answers.
    pub fn set_aside(&mut self, flow: Flow, command: Next) {
        let set_aside = &mut self.debtors.get_mut(&flow).expect("the group is stalled").set_aside;
        self.stalled.extend(set_aside.is_empty().then_some(flow));
        set_aside.push(command);
    }

    /// From when commands that are set aside are tried, if there are any and the volume gets no answer at all.
    pub fn trials_from(&self) -> Option<Time> {
        (!self.stalled.is_empty()).then(|| self.heard + PATIENCE.1)
    }

    /// Takes a command that was set aside, if its group is due another trial.
    pub fn next_trial(&mut self) -> Option<Next> {
        let place = self.stalled.iter().position(|it| !self.is_stalled(*it))?;
        let set_aside = &mut self.debtors.get_mut(&self.stalled[place])?.set_aside;
        if set_aside.len() == 1 {
            self.stalled.remove(place);
        }
        Some(set_aside.remove(0))
    }

    /// A piece is being sent.
    pub fn take(&mut self, cost: u32, flow: Option<Flow>) -> Room {
        let stamp = self.outstanding.add(cost);
        if let Some(flow) = flow {
            let debtor =
                Debtor { pieces: 0, silent_since: stamp, last_sent: stamp, set_aside: Vec::new() };
            let debtor = self.debtors.entry(flow).or_insert(debtor);
            (debtor.pieces, debtor.last_sent) = (debtor.pieces + 1, stamp);
        }
        Room { stamp, cost, flow }
    }

    /// The piece is over. Returns the commands that were set aside behind it.
    pub fn release(&mut self, room: Room) -> Vec<Next> {
        self.outstanding.remove(room.stamp, room.cost);
        let Some(flow) = room.flow else { return Vec::new() };
        let debtor = self.debtors.get_mut(&flow).expect("it owed this piece");
        (debtor.pieces, debtor.silent_since) = (debtor.pieces - 1, self.outstanding.add(0));
        let set_aside = std::mem::take(&mut debtor.set_aside);
        self.stalled.retain(|it| *it != flow);
        if debtor.pieces == 0 {
            self.debtors.remove(&flow);
        }
        set_aside
    }

    /// A piece of this `cost` has been answered after `round_trip`, by a node that `allows` so much.
    pub fn hear(&mut self, now: Time, cost: u32, round_trip: Duration, allows: Option<u32>) {
        let elapsed = now - std::mem::replace(&mut self.heard, now);
        let kept = share::fading(elapsed, round_trip.max(MEMORY));
        self.answered = self.answered * kept + f64::from(cost);
        if allows.is_some() || self.size.is_none() {
            let most = allows.map_or(self.round_trip + elapsed.min(MAX_RISE), |_| round_trip);
            self.round_trip = round_trip.min(most).max(self.round_trip * 7 / 8);
        }
        let widened = self.size.map(|size| size + f64::from(cost) * GROWTH);
        self.size = match allows.map(f64::from) {
            Some(allows) => Some(widened.map_or(allows, |size| size.min(allows))),
            None => widened.filter(|size| *size < SLACK * f64::from(self.outstanding() + cost)),
        };
    }

    fn patience(&self) -> Duration {
        (self.round_trip * ROUND_TRIPS).clamp(PATIENCE.0, PATIENCE.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn fill(window: &mut Window, now: Time) -> Vec<Room> {
        std::iter::from_fn(|| window.has_room(now).then(|| window.take(3, None)))
            .take(1000)
            .collect()
    }

    #[test]
    fn the_least_word_counts_until_other_answers_widen_it() {
        let mut window = Window::default();
        [30, 12, 60].into_iter().for_each(|allows| window.hear(Time(0), 0, MS, Some(allows)));
        assert_eq!(fill(&mut window, Time(0)).len(), 4);
        (0..1000).for_each(|_| window.hear(Time(0), 3, MS, None));
        assert_eq!(fill(&mut window, Time(0)).len(), 1000);
    }

    #[test]
    fn a_volume_sends_only_a_little_more_than_has_lately_been_answered() {
        let mut window = Window::default();
        let opening = fill(&mut window, Time(0));
        assert_eq!(opening.len(), 32);
        for room in opening {
            window.release(room);
            window.hear(Time(0), room.cost, MS, None);
        }
        assert_eq!(fill(&mut window, Time(0)).len(), 64);
    }

    #[test]
    fn a_piece_that_waits_for_its_own_sake_holds_up_no_other_of_its_group() {
        let (mut window, flow, mut now) =
            (Window::default(), Flow::Reads(ballast_map::GroupId(0)), Time(0));
        window.hear(Time(0), 3, MS, Some(12));
        window.take(3, Some(flow));
        for _ in 0..3 {
            now = now + PATIENCE.0 * 2;
            assert!(window.has_room(now));
        }
        assert!(!window.is_stalled(flow), "nothing else has been tried");
        let trial = window.take(3, Some(flow));
        assert!(window.is_stalled(flow), "one trial is enough");
        window.release(trial);
        assert!(!window.is_stalled(flow));
    }

    #[test]
    fn stalled_pieces_make_room_once_and_only_once() {
        let mut window = Window::default();
        window.hear(Time(0), 3, MS, Some(12));
        let stalled = fill(&mut window, Time(0));
        assert!(fill(&mut window, Time(0) + PATIENCE.0).is_empty());
        let later = window.next_room();
        assert_eq!(fill(&mut window, later).len(), 4);
        stalled.into_iter().for_each(|room| drop(window.release(room)));
        assert!(!window.has_room(later));
    }
}
