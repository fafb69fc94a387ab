//! The sequencer's side of the [fronts](crate::front): what waits for each, and how far it has read.
//!
//! A peer's silence means nothing while its front is not running. So a leader asks each front to
//! report, unless it has of itself, and the leader's clock stands still while one keeps it waiting.

use std::mem::take;
use std::time::Duration;

use ballast_map::{Peer, Time};
use ballast_wire::Outbox;

use crate::consensus::TICK;
use crate::front::{Dispatch, Standing};
use crate::outflow::Outflow;

/// A front that has owed its report for this long is behind.
const BEHIND: Duration = TICK;
/// After so many ticks its peers need another leader. A busy front takes far less, and one that was
/// paused with the whole process has missed no tick.
const HUNG_TICKS: u32 = 80;

pub struct Fronts(Vec<Desk>);

#[derive(Default)]
struct Desk {
    next: Dispatch,
    told: Standing,
    read_at: Time,
    /// When it was asked for the report that it owes, and how many ticks there have been since.
    owes: Option<(Time, u32)>,
}

impl Desk {
    fn is_hung(&self) -> bool {
        self.owes.is_some_and(|(_, ticks)| ticks >= HUNG_TICKS)
    }
}

impl Fronts {
    pub fn new(count: usize) -> Self {
        assert!(count > 0, "a monitor has a front");
        Self((0..count).map(|_| Desk::default()).collect())
    }

    pub fn hear(&mut self, front: usize, read_at: Time) {
        let desk = &mut self.0[front];
        desk.read_at = read_at;
        desk.owes.take_if(|(asked, _)| read_at >= *asked);
    }

    /// Whether every front has read its links until `time`. Those that have not are asked to.
    pub fn await_reading(&mut self, now: Time, time: Time) -> bool {
        for desk in self.0.iter_mut().filter(|it| it.read_at < time && it.owes.is_none()) {
            (desk.owes, desk.next.asks) = (Some((now, 0)), Some(now));
        }
        self.0.iter().all(|it| it.read_at >= time)
    }

    pub fn is_one_awaited(&self) -> bool {
        self.0.iter().any(|it| it.owes.is_some())
    }

    pub fn is_one_behind(&self, now: Time) -> bool {
        self.0.iter().filter_map(|it| it.owes).any(|(asked, _)| now - asked > BEHIND)
    }

    /// For each tick of a leader. Says whether to hand over, which may have to be tried again.
    pub fn tick(&mut self, now: Time) -> bool {
        let mut is_hung = false;
        for (_, ticks) in self.0.iter_mut().filter_map(|it| it.owes.as_mut()) {
            *ticks += 1;
            is_hung |= ticks.is_multiple_of(HUNG_TICKS);
        }
        self.await_reading(now, now - TICK / 2);
        is_hung
    }

    /// Sorts what is to be sent, and returns the news for the next front that has any.
    pub fn poll_dispatch(
        &mut self,
        standing: Standing,
        outbox: &mut Outbox,
        outflow: &mut Outflow,
    ) -> Option<(usize, Dispatch)> {
        for (to, message) in outbox.drain(..) {
            let desk = self.desk_of(to);
            desk.next.messages.extend((!desk.is_hung()).then_some((to, message)));
        }
        outflow.drain_sent().for_each(|(to, bytes)| self.desk_of(to).next.bulk.push((to, bytes)));
        let has_news = |Desk { next, told, .. }: &Desk| {
            *told != standing
                || !next.messages.is_empty()
                || !next.bulk.is_empty()
                || next.asks.is_some()
        };
        let index = self.0.iter().position(has_news)?;
        let desk = &mut self.0[index];
        desk.told = standing;
        Some((index, Dispatch { standing, ..take(&mut desk.next) }))
    }

    fn desk_of(&mut self, peer: Peer) -> &mut Desk {
        let index = peer.front(self.0.len()).expect("monitors are told only by the consensus");
        &mut self.0[index]
    }
}
