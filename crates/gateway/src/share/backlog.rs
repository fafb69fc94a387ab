//! One volume's commands that wait for its limits, its window or credit, and how much it has been asking for.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::control::Limits;
use ballast_wire::share::{self, Class, Demand, Weight};

use super::appetite::Appetite;
use super::credit::Credits;
use super::limit::Limiter;
use super::window::Window;
use crate::path::job::Job;
use crate::path::piece::Piece;
use crate::slot::JobSlot;

/// Commands of more than this many bytes are large.
const LARGE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Backlog {
    pub limiter: Limiter,
    pub limited: VecDeque<JobSlot>,
    pub window: Window,
    /// Those that wait for the window alone.
    pub queued: VecDeque<JobSlot>,
    pub credits: Credits,
    /// Nobody waits for its commands, so they all give way as large ones do.
    pub is_background: bool,
    prefers_excess: bool,
    weight: Weight,
    appetite: Appetite,
    /// What it has sent, with a short memory and a long one, as of `last_sent`.
    used: f64,
    long_used: f64,
    last_sent: Time,
    /// When timers will wake the volume, for its limits and for its window or credit.
    pub alarm: Time,
    pub credit_alarm: Time,
    /// Some command may have credit.
    pub may_send: bool,
    pub is_ready: bool,
}

/// A command whose turn has come.
#[derive(Clone, Copy)]
pub enum Next {
    Whole(JobSlot),
    OnCredit(JobSlot),
}

impl Backlog {
    pub fn set_limits(&mut self, now: Time, limits: Limits) {
        self.limiter.set(now, limits);
        self.weight = limits.weight;
    }

    /// Whether a command may pass the window without waiting its turn.
    pub fn is_clear(&mut self, now: Time) -> bool {
        self.window.has_room(now) && self.queued.is_empty()
    }

    pub fn is_waiting(&self) -> bool {
        !self.queued.is_empty() || self.credits.is_waiting()
    }

    /// The next command that may go. Failing that, when one may if nothing is answered.
    pub fn next(&mut self, now: Time) -> Result<Next, Time> {
        self.next_in_line(now).or_else(|due| {
            let from = self.window.trials_from().unwrap_or(Time::NEVER);
            if now < from {
                return Err(due.min(from));
            }
            // The guest may send nothing more until those that are set aside have been answered.
            let trial = self.window.has_room(now).then(|| self.window.next_trial()).flatten();
            trial.ok_or(due.min(self.window.next_room()))
        })
    }

    fn next_in_line(&mut self, now: Time) -> Result<Next, Time> {
        if !self.is_waiting() {
            return Err(Time::NEVER);
        }
        if !self.window.has_room(now) {
            return Err(self.window.next_room());
        }
        // The two kinds alternate, so that neither starves.
        self.prefers_excess = !self.prefers_excess;
        if !self.prefers_excess
            && let Some(slot) = self.queued.pop_front()
        {
            return Ok(Next::Whole(slot));
        }
        let on_credit = self.credits.next(now).map(Next::OnCredit);
        on_credit.or_else(|due| self.queued.pop_front().map(Next::Whole).ok_or(due))
    }

    /// What `piece` tells its node.
    pub fn demand(&self, piece: &Piece, (transit, queued): (Duration, Duration)) -> Demand {
        let class = match self.appetite.class() {
            _ if piece.is_excess => Class::Excess,
            _ if !self.queued.is_empty() => Class::Usual,
            class => class,
        };
        let (used, long_used) = (self.used.clamped(), self.long_used.clamped());
        let (transit_us, queued_us) = (transit.as_micros().clamped(), queued.as_micros().clamped());
        let outstanding = self.window.outstanding();
        Demand {
            weight: self.weight,
            class,
            used,
            long_used,
            transit_us,
            queued_us,
            outstanding,
            has_window: self.window.has_limit(),
        }
    }

    /// Work has been sent. A write costs the disks as much again at its checkpoint.
    pub fn spend(&mut self, now: Time, cost: u32, is_write: bool) {
        let elapsed = now - std::mem::replace(&mut self.last_sent, now);
        let cost = f64::from(cost) * if is_write { 2.0 } else { 1.0 };
        self.used = self.used * share::remembered(elapsed) + cost;
        self.long_used = self.long_used * share::fading(elapsed, share::LONG_MEMORY) + cost;
    }

    /// The command, or this part of it, has passed the limits. Returns whether it is excess.
    pub fn begin(&mut self, now: Time, job: &Job) -> bool {
        let is_large = self.is_background || job.range.end - job.range.start > LARGE_BYTES;
        // A flood of these is held back from the start, so its first ones show nodes what it would use.
        if is_large && !self.appetite.is_standing() {
            self.spend(now, cost_of(job), job.kind.is_write());
        }
        self.appetite.begin(now, cost_of(job), is_large)
    }

    /// The command, or this part of it, has finished.
    pub fn end(&mut self, now: Time, job: &Job) {
        self.appetite.end(now, cost_of(job));
    }
}

fn cost_of(job: &Job) -> u32 {
    let bytes = usize::try_from(job.data_len()).unwrap_or(usize::MAX);
    share::cost(bytes.div_ceil(BLOCK_SIZE))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::share::credit::Flow;

    #[test]
    fn every_command_that_is_set_aside_is_tried_though_the_guest_sends_no_more() {
        let (mut backlog, flow) = (Backlog::default(), Flow::Reads(ballast_map::GroupId(0)));
        backlog.window.take(3, Some(flow));
        (0..3).for_each(|it| backlog.window.set_aside(flow, Next::Whole(JobSlot(it))));
        let (mut now, mut tried) = (Time(0), Vec::new());
        while now != Time::NEVER {
            match backlog.next(now) {
                Ok(Next::Whole(slot) | Next::OnCredit(slot)) => {
                    backlog.window.take(3, Some(flow));
                    tried.push(slot.0);
                    now = now + Duration::from_secs(1);
                }
                Err(due) => now = due,
            }
        }
        assert_eq!(tried, [0, 1, 2]);
    }
}
