//! The sequencer's side of the [fronts](crate::front): what each has been told, and when it last reported.

use std::mem::take;
use std::time::Duration;

use ballast_map::{Peer, Time};
use ballast_wire::Outbox;

use crate::consensus::TICK;
use crate::front::{Dispatch, Notice, Standing};

/// A front that has not reported for this long is behind, and its peers' silence means nothing.
const BEHIND: Duration = TICK.saturating_mul(2);
/// A busy one reports sooner than this, and another leader's would be no less busy.
const STUCK: Duration = Duration::from_millis(750);
/// Once fronts have been stuck in so many more ticks than not, their peers need another leader.
const HUNG_TICKS: u32 = 80;
/// The fronts of a follower are woken only for so many steps at once.
const STEPS_AT_LEISURE: usize = 64;

pub struct Fronts {
    all: Vec<Front>,
    /// Every front has read its links until then.
    read_at: Time,
    /// At the last tick.
    pub were_prompt: bool,
    ticks_behind: u32,
}

#[derive(Default)]
struct Front {
    read_at: Time,
    told: Standing,
    notices: Vec<Notice>,
    messages: Outbox,
}

impl Fronts {
    pub fn new(count: usize) -> Self {
        assert!(count > 0, "a monitor has a front");
        Self {
            all: (0..count).map(|_| Front::default()).collect(),
            read_at: Time(0),
            were_prompt: true,
            ticks_behind: 0,
        }
    }

    /// Fronts report regularly only to a leader.
    pub fn begin_term(&mut self, now: Time) {
        self.ticks_behind = 0;
        (0..self.all.len()).for_each(|front| self.hear(front, now));
    }

    pub fn hear(&mut self, front: usize, read_at: Time) {
        self.all[front].read_at = read_at;
        self.read_at = self.all.iter().map(|it| it.read_at).min().expect("a monitor has a front");
    }

    pub fn are_prompt(&self, now: Time) -> bool {
        now - self.read_at <= BEHIND
    }

    pub fn is_one_hung(&self) -> bool {
        self.ticks_behind == HUNG_TICKS
    }

    /// Counts in ticks, since a front that was paused with the whole process has not hung.
    pub fn tick(&mut self, now: Time) {
        self.were_prompt = self.are_prompt(now);
        let step = if now - self.read_at < STUCK { -1 } else { 1 };
        self.ticks_behind = self.ticks_behind.saturating_add_signed(step).min(HUNG_TICKS);
    }

    pub fn tell_all(&mut self, notice: impl Fn() -> Notice) {
        self.all.iter_mut().for_each(|front| front.notices.push(notice()));
    }

    /// Tells the one that has `peer`'s link.
    pub fn tell(&mut self, peer: Peer, notice: Notice) {
        self.front_of(peer).notices.push(notice);
    }

    /// Sorts the `outbox`, and returns the news for the next front that has any.
    pub fn poll_dispatch(
        &mut self,
        standing: Standing,
        outbox: &mut Outbox,
    ) -> Option<(usize, Dispatch)> {
        for (to, message) in outbox.drain(..) {
            self.front_of(to).messages.push_back((to, message));
        }
        let enough = if standing.term.is_some() { 1 } else { STEPS_AT_LEISURE };
        let has_news = |it: &Front| {
            it.told != standing || !it.messages.is_empty() || it.notices.len() >= enough
        };
        let index = self.all.iter().position(has_news)?;
        let front = &mut self.all[index];
        front.told = standing;
        let (notices, messages) = (take(&mut front.notices), take(&mut front.messages));
        Some((index, Dispatch { standing, notices, messages }))
    }

    fn front_of(&mut self, peer: Peer) -> &mut Front {
        let index = peer.front(self.all.len()).expect("monitors are told only by the consensus");
        &mut self.all[index]
    }
}
