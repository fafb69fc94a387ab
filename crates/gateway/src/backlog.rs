//! One volume's commands that wait for its limits or for credit, and how much it has been asking for.

use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::control::Limits;
use ballast_wire::share::{self, Class, Demand, Weight};

use crate::appetite::Appetite;
use crate::credit::Credits;
use crate::job::Job;
use crate::limit::Limiter;
use crate::piece::Piece;
use crate::slot::JobSlot;

#[derive(Default)]
pub struct Backlog {
    pub limiter: Limiter,
    pub limited: VecDeque<JobSlot>,
    pub credits: Credits,
    weight: Weight,
    pub appetite: Appetite,
    /// What it has lately sent, as of when.
    used: (f64, Time),
    /// When timers will wake the volume, for its limits and for its credit.
    pub alarm: Time,
    pub credit_alarm: Time,
    /// Some command may have credit.
    pub may_send: bool,
    pub is_ready: bool,
}

impl Backlog {
    pub fn set_limits(&mut self, now: Time, limits: Limits) {
        self.limiter.set(now, limits);
        self.weight = limits.weight;
    }

    /// What `piece` tells its node.
    pub fn demand(&self, piece: &Piece, transit_us: u16) -> Demand {
        let class = if piece.is_excess { Class::Excess } else { self.appetite.class() };
        let used = self.used.0.clamped::<u32>();
        Demand { weight: self.weight, class, used, transit_us }
    }

    /// A write costs the disks as much again at its checkpoint.
    pub fn spend(&mut self, now: Time, piece: &Piece) {
        let (used, then) = self.used;
        let cost = if piece.is_read() { piece.cost() } else { 2 * piece.cost() };
        self.used = (used * share::remembered(now - then) + f64::from(cost), now);
    }

    /// The command, or this part of it, has finished.
    pub fn end(&mut self, now: Time, job: &Job) {
        self.appetite.end(now, cost_of(job));
    }
}

pub fn cost_of(job: &Job) -> u32 {
    let bytes = usize::try_from(job.data_len()).unwrap_or(usize::MAX);
    share::cost(bytes.div_ceil(BLOCK_SIZE))
}
