//! What a group remembers of requests, so that a retried write takes effect once.
//!
//! A write that its gateway is done with may as well count as applied. So each write says which of
//! those before it have their answers, and what is remembered closes up into a watermark for each
//! lane, with one more run of numbers for each write that others have passed.
//!
//! What is known of a life that has ended is *set aside*, since its successor may ask about it. That is
//! filed under a number that no gateway has, so format 8 can store it, and release 0.3 forgets it.
//! A life whose lane is still *away* has yet to be asked about, so no number of others' restarts displaces it.

use std::collections::BTreeMap;
use std::ops::Range;

use ballast_map::{GatewayId, Incarnation};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::client::Earlier;

/// Added to a gateway's number, this is where the last life of a lane that is away is filed.
const AWAY: u32 = 1 << 30;
/// Other lives that have been set aside are numbered from this on, in the order in which they were.
const SET_ASIDE: u32 = 1 << 31;

/// Makes a retried write take effect once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId {
    /// The lane that made the write.
    pub gateway: GatewayId,
    /// The lane's life.
    pub incarnation: Incarnation,
    /// Unique within that life, and the same in each try.
    pub number: u64,
    /// The gateway has the answer to each of its writes to this group with a lower number.
    pub settled: u64,
    /// And to each from this number on, up to this write.
    pub since: u64,
}

impl RequestId {
    /// The tries of one request differ in what they say is settled.
    pub fn is_same(self, other: Self) -> bool {
        self.is_of_lane(other) && self.number == other.number
    }

    /// Whether this write's run goes on from `other`'s.
    pub fn follows(self, other: Self) -> bool {
        self.is_of_lane(other) && self.run().start == other.run().end
    }

    fn is_of_lane(self, other: Self) -> bool {
        (self.gateway, self.incarnation) == (other.gateway, other.incarnation)
    }

    fn run(self) -> Range<u64> {
        self.since.min(self.number)..self.number.saturating_add(1)
    }
}

/// The requests that a group has applied, as far as a gateway might still retry them.
///
/// The lanes lie in order in one allocation, since every checkpoint has them copied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requests(
    #[serde(serialize_with = "write_map", deserialize_with = "read_map")] Vec<(GatewayId, Window)>,
);

fn write_map<S: Serializer>(lanes: &[(GatewayId, Window)], out: S) -> Result<S::Ok, S::Error> {
    out.collect_map(lanes.iter().map(|(lane, window)| (lane, window)))
}

fn read_map<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<(GatewayId, Window)>, D::Error> {
    Ok(BTreeMap::deserialize(input)?.into_iter().collect())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Window {
    incarnation: Incarnation,
    settled: u64,
    /// In order, and apart from each other and from `settled`.
    runs: Vec<Range<u64>>,
}

impl Window {
    fn contains(&self, number: u64) -> bool {
        number < self.settled || self.runs.iter().any(|run| run.contains(&number))
    }

    fn items(&self) -> usize {
        1 + self.runs.len()
    }

    fn add(&mut self, settled: u64, run: Range<u64>) {
        self.settled = self.settled.max(settled);
        if run.start <= self.settled {
            self.settled = self.settled.max(run.end);
        } else {
            self.runs.insert(self.runs.partition_point(|it| it.start < run.start), run);
            self.runs.dedup_by(|next, last| {
                let touches = next.start <= last.end;
                if touches {
                    last.end = last.end.max(next.end);
                }
                touches
            });
        }
        self.runs.retain(|run| {
            let is_apart = run.start > self.settled;
            if !is_apart {
                self.settled = self.settled.max(run.end);
            }
            is_apart
        });
    }
}

impl Requests {
    /// The most that a lane or a run takes on a disk.
    pub const ITEM_BYTES: usize = 20;

    /// How many of a group's `room` items are for lives that have been set aside.
    pub fn room_set_aside(room: usize) -> usize {
        (room / 8).min(512)
    }

    /// Notes a request that has been applied, and forgets those that its gateway has settled.
    pub fn record(&mut self, id: RequestId) {
        let (_, window) = match self.place_of(id.gateway) {
            Ok(at) => &mut self.0[at],
            Err(at) => {
                // A node holds a list for each group, so none may have much to spare.
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(self.0.len() / 8 + 1);
                }
                self.0.insert_mut(at, (id.gateway, Window::default()))
            }
        };
        let fresh = Window { incarnation: id.incarnation, ..Window::default() };
        let ended = (id.incarnation > window.incarnation).then(|| std::mem::replace(window, fresh));
        if id.incarnation == window.incarnation {
            window.add(id.settled, id.run());
        }
        self.set_aside(ended.filter(|window| *window != Window::default()));
    }

    fn set_aside(&mut self, windows: impl IntoIterator<Item = Window>) {
        for window in windows {
            let number = self.0.last().map_or(0, |(last, _)| last.number.saturating_add(1));
            self.0.reserve_exact(1);
            self.0.push((GatewayId { number: number.max(SET_ASIDE), lane: 0 }, window));
        }
    }

    /// Whether a life that has ended is remembered to have had this write applied or answered.
    pub fn remembers(&self, Earlier { incarnation, number }: Earlier) -> bool {
        self.0.iter().any(|(_, it)| it.incarnation == incarnation && it.contains(number))
    }

    /// Forgets the lives that were set aside first, until those that are left take at most `items`.
    /// Lanes that are away keep up to half of that. Beyond it, the earliest take their turn with the rest.
    pub fn trim_set_aside(&mut self, items: usize) {
        let mut away =
            Vec::from_iter(self.0[self.away()].iter().map(|(_, it)| (it.incarnation, it.items())));
        away.sort_unstable_by(|one, other| other.cmp(one));
        let mut taken = 0;
        let latest_without_room = away.into_iter().find(|(_, more)| {
            let fits = taken + more <= items / 2;
            taken += if fits { *more } else { 0 };
            !fits
        });
        if let Some((latest, _)) = latest_without_room {
            self.end_absence(|_, window| window.incarnation <= latest);
        }
        let first = self.away().end;
        let kept = self.0[first..].iter().rev().take_while(|(_, window)| {
            taken += window.items();
            taken <= items
        });
        let kept = kept.count();
        self.0.drain(first..self.0.len() - kept);
    }

    /// How many of the [items](Self::items) are of lives that have been set aside.
    pub fn items_set_aside(&self) -> usize {
        self.0[self.away().start..].iter().map(|(_, window)| window.items()).sum()
    }

    /// Where the lanes that are away lie: after those that live, and before the rest.
    fn away(&self) -> Range<usize> {
        let first = |number| self.0.partition_point(|(lane, _)| lane.number < number);
        first(AWAY)..first(SET_ASIDE)
    }

    fn end_absence(&mut self, has_ended: impl Fn(GatewayId, &Window) -> bool) {
        let own = |lane: GatewayId| GatewayId { number: lane.number - AWAY, ..lane };
        let ended = self.0.extract_if(self.away(), |(lane, window)| has_ended(own(*lane), window));
        let ended: Vec<_> = ended.map(|(_, window)| window).collect();
        self.set_aside(ended);
    }

    /// Sets aside the lives that `has_ended`. Their requests are refused before anyone looks here.
    /// A lane `is_away` if no life has followed.
    pub fn forget(
        &mut self,
        has_ended: impl Fn(GatewayId, Incarnation) -> bool,
        is_away: impl Fn(GatewayId) -> bool,
    ) {
        self.end_absence(|lane, _| !is_away(lane));
        let lanes = ..self.away().start;
        let ended = self.0.extract_if(lanes, |(lane, window)| has_ended(*lane, window.incarnation));
        for (lane, window) in Vec::from_iter(ended) {
            let filed = GatewayId { number: lane.number + AWAY, ..lane };
            match self.place_of(filed) {
                _ if !is_away(lane) => self.set_aside([window]),
                Ok(at) => {
                    let earlier = std::mem::replace(&mut self.0[at].1, window);
                    self.set_aside([earlier]);
                }
                Err(at) => {
                    self.0.reserve_exact(1);
                    self.0.insert(at, (filed, window));
                }
            }
        }
    }

    /// Whether `id` has been applied, or is a stray copy of one that the gateway is done with.
    pub fn contains(&self, id: RequestId) -> bool {
        self.window(id).is_some_and(|window| window.contains(id.number))
    }

    /// How many lanes and runs are remembered.
    pub fn items(&self) -> usize {
        self.0.iter().map(|(_, window)| window.items()).sum()
    }

    /// How many runs are remembered for all the lanes of the gateway with this number.
    pub fn runs_of(&self, number: u32) -> usize {
        let (Ok(first) | Err(first)) = self.place_of(GatewayId { number, lane: 0 });
        let lanes = self.0[first..].iter().take_while(|(lane, _)| lane.number == number);
        lanes.map(|(_, window)| window.runs.len()).sum()
    }

    /// Whether anything is remembered of this lane.
    pub fn has_lane(&self, lane: GatewayId) -> bool {
        self.place_of(lane).is_ok()
    }

    /// Whether to record `id` would take one more run.
    pub fn would_add_run(&self, id: RequestId) -> bool {
        let (new, window) = (id.run(), self.window(id));
        let mut runs = window.into_iter().flat_map(|window| &window.runs);
        new.start > window.map_or(0, |window| window.settled).max(id.settled)
            && !runs.any(|run| run.start <= new.end && new.start <= run.end)
    }

    fn window(&self, id: RequestId) -> Option<&Window> {
        let (_, window) = &self.0[self.place_of(id.gateway).ok()?];
        Some(window).filter(|window| window.incarnation == id.incarnation)
    }

    /// Where the lane is, or else where it would be.
    fn place_of(&self, lane: GatewayId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&lane, |(lane, _)| *lane)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u64, settled: u64, since: u64) -> RequestId {
        let gateway = GatewayId { number: 1, lane: 0 };
        RequestId { gateway, incarnation: Incarnation(1), number, settled, since }
    }

    #[test]
    fn all_the_writes_that_pass_one_that_waits_take_one_run() {
        let mut requests = Requests::default();
        (2..1000).for_each(|it| requests.record(id(10 * it, 10, 10 * it - 9)));
        assert_eq!(requests.items(), 2);
        assert!(requests.contains(id(500, 0, 0)));
        assert!(!requests.contains(id(10, 0, 0)) && !requests.contains(id(10_000, 0, 0)));
        requests.record(id(10, 10, 0));
        assert_eq!(requests.items(), 1);
        assert!(requests.contains(id(9990, 0, 0)) && !requests.contains(id(9991, 0, 0)));
    }

    #[test]
    fn lives_that_have_ended_are_remembered_until_later_ones_need_their_room() {
        let mut requests = Requests::default();
        let remembered = |requests: &Requests, number| {
            let of = |life| requests.remembers(Earlier { incarnation: Incarnation(life), number });
            [1, 2, 3].map(of)
        };
        requests.record(id(5, 5, 0));
        let other = RequestId { gateway: GatewayId { number: 2, lane: 0 }, ..id(5, 5, 0) };
        for life in [2, 3] {
            requests.record(RequestId { incarnation: Incarnation(life), ..other });
        }
        requests.forget(|lane, _| lane.number == 1, |_| false);
        let mut requests = postcard::from_bytes(&postcard::to_stdvec(&requests).unwrap()).unwrap();
        assert_eq!([remembered(&requests, 5), remembered(&requests, 6)], [[true; 3], [false; 3]]);
        requests.trim_set_aside(1);
        assert_eq!(remembered(&requests, 5), [true, false, true]);
    }

    /// The gateway with this number writes once in this life, which then ends.
    fn live(requests: &mut Requests, number: u32, life: u64, away: Range<u32>) {
        let gateway = GatewayId { number, lane: 0 };
        requests.record(RequestId { gateway, incarnation: Incarnation(life), ..id(5, 5, 0) });
        requests.forget(|_, _| true, |lane| away.contains(&lane.number));
        requests.trim_set_aside(8);
        assert!(requests.items() <= 8 && requests.items() == requests.items_set_aside());
    }

    fn remembers(requests: &Requests, life: u64) -> bool {
        requests.remembers(Earlier { incarnation: Incarnation(life), number: 5 })
    }

    #[test]
    fn a_gateway_that_stays_away_is_remembered_however_many_others_restart() {
        let mut requests = Requests::default();
        live(&mut requests, 1, 1, 1..2);
        (2..1000).for_each(|life| live(&mut requests, life, life.into(), 1..2));
        assert!(remembers(&requests, 1) && remembers(&requests, 993) && !remembers(&requests, 992));
        // Once it is back, it has as long to ask as any that has just ended.
        (1000..1007).for_each(|life| live(&mut requests, 2, life, 0..0));
        assert!(remembers(&requests, 1));
        live(&mut requests, 2, 1007, 0..0);
        assert!(!remembers(&requests, 1));
    }

    #[test]
    fn gateways_that_never_return_leave_half_of_the_room_to_those_that_do() {
        let mut requests = Requests::default();
        (1..100).for_each(|life| live(&mut requests, life, life.into(), 0..100));
        assert!((92..100).all(|life| remembers(&requests, life)));
        (100..200).for_each(|life| live(&mut requests, 100, life, 0..100));
        assert!((96..100).chain(196..200).all(|life| remembers(&requests, life)));
    }

    #[test]
    fn in_any_order_a_write_counts_only_once_it_is_recorded() {
        let ids = [id(3, 3, 0), id(5, 3, 4), id(6, 3, 6), id(9, 3, 7), id(10, 3, 10)];
        for order in 0..5_usize.pow(5) {
            let (mut requests, mut recorded) = (Requests::default(), Vec::new());
            for next in (0..5).map(|digit| ids[order / 5_usize.pow(digit) % 5]) {
                let (runs, adds) = (requests.runs_of(1), requests.would_add_run(next));
                requests.record(next);
                recorded.push(next);
                assert!(requests.runs_of(1) <= runs + usize::from(adds));
                assert!(ids.iter().all(|it| requests.contains(*it) == recorded.contains(it)));
            }
        }
    }
}
