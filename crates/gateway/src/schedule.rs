//! Which command goes next.
//!
//! A command first waits for its volume's limits, and is then sent at once unless it is excess. Excess
//! waits for credit at the node that it is bound for, and goes a piece at a time, volumes taking turns.

use std::cmp::Reverse;
use std::collections::VecDeque;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_wire::MAX_BLOCKS;
use ballast_wire::control::Limits;
use ballast_wire::share::{self, Class, Demand, Weight};

use crate::appetite::Appetite;
use crate::attach::VolumeSlot;
use crate::command::{Job, JobSlot, Kind};
use crate::credit::{Credits, Flow, Route};
use crate::limit::Limiter;
use crate::piece::{Piece, Work};
use crate::{Gateway, Timer, divide, steer};

/// Commands of up to this many bytes are small.
const SMALL_BYTES: u64 = 32 << 10;
/// Those of more than this many are large.
const LARGE_BYTES: u64 = 256 << 10;

/// The cost of the pieces that are cut in turns before the lane looks for other work.
const TURN_COST: u32 = 128;

#[derive(Default)]
pub struct Backlog {
    pub limiter: Limiter,
    pub limited: VecDeque<JobSlot>,
    pub credits: Credits,
    weight: Weight,
    appetite: Appetite,
    /// What it has lately sent, as of when.
    used: (f64, Time),
    /// When timers will wake the volume, for its limits and for its credit.
    alarm: Time,
    credit_alarm: Time,
    /// Some command may have credit.
    may_send: bool,
    is_ready: bool,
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
    fn spend(&mut self, now: Time, piece: &Piece) {
        let (used, then) = self.used;
        let cost = if piece.is_read() { piece.cost() } else { 2 * piece.cost() };
        self.used = (used * share::remembered(now - then) + f64::from(cost), now);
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

impl Gateway {
    pub(crate) fn enqueue(&mut self, slot: JobSlot) {
        let volume = self.jobs[slot.0].volume;
        self.volumes[volume.0].backlog.limited.push_back(slot);
        self.wake_volume(volume);
    }

    pub(crate) fn wake_volume(&mut self, slot: VolumeSlot) {
        let Some(volume) = self.volumes.get_mut(slot.0) else { return };
        volume.backlog.may_send = true;
        if !std::mem::replace(&mut volume.backlog.is_ready, true) {
            self.ready.push_back(slot);
        }
    }

    /// Gives back the credit that `piece` held.
    pub(crate) fn repay(&mut self, now: Time, piece: &Piece) {
        let Some(debit) = piece.debit else { return };
        for job in self.volumes[piece.volume.0].backlog.credits.repay(debit) {
            self.wait_for_credit(now, job, false);
        }
        let credits = &mut self.volumes[piece.volume.0].backlog.credits;
        credits.tidy(debit);
        if credits.is_waiting() {
            self.wake_volume(piece.volume);
        }
    }

    pub(crate) fn send_ready(&mut self, now: Time) {
        self.ready.retain(|slot| self.volumes.contains(slot.0));
        for turn in 0..self.ready.len() {
            self.pass_limits(now, self.ready[turn]);
        }
        let (mut budget, mut idle_turns) = (TURN_COST, 0);
        while idle_turns < self.ready.len() && budget > 0 {
            match self.take_turn(now, self.ready[0]) {
                Some(cost) => (budget, idle_turns) = (budget.saturating_sub(cost), 0),
                None => idle_turns += 1,
            }
            self.ready.rotate_left(1);
        }
        self.ready.retain(|slot| {
            let backlog = &mut self.volumes[slot.0].backlog;
            // A command that was let go during this very turn has no timer yet.
            let start = backlog.limiter.next_start();
            let is_due = !backlog.limited.is_empty() && (start <= now || start != backlog.alarm);
            backlog.is_ready = is_due || backlog.may_send;
            backlog.is_ready
        });
    }

    /// Starts the commands that the volume's limits allow.
    fn pass_limits(&mut self, now: Time, volume: VolumeSlot) {
        while let Some(&slot) = self.volumes[volume.0].backlog.limited.front() {
            let (backlog, job) = (&mut self.volumes[volume.0].backlog, &self.jobs[slot.0]);
            if job.error.is_none() {
                let start = backlog.limiter.next_start();
                if start > now {
                    if std::mem::replace(&mut backlog.alarm, start) != start {
                        self.timers.push(Reverse((start, Timer::Volume(volume))));
                    }
                    return;
                }
                backlog.limiter.charge(now, job.data_len());
            }
            backlog.limited.pop_front();
            let bytes = job.range.end - job.range.start;
            if !backlog.appetite.begin(now, cost_of(job), bytes > LARGE_BYTES) {
                while let Some(piece) = self.next_piece(now, slot, MAX_BLOCKS) {
                    self.launch(now, piece);
                }
                self.complete_if_done(now, slot);
            } else if bytes <= SMALL_BYTES
                && self.volumes[volume.0].backlog.credits.is_clear(self.route(job))
            {
                while self.send_piece(now, slot).is_some() {}
                self.complete_if_done(now, slot);
            } else {
                self.wait_for_credit(now, slot, false);
            }
        }
    }

    fn wait_for_credit(&mut self, now: Time, slot: JobSlot, has_begun: bool) {
        let job = &self.jobs[slot.0];
        let route = self.route(job);
        self.volumes[job.volume.0].backlog.credits.wait(now, route, slot, has_begun);
    }

    /// Moves one of the volume's commands on, if any has credit. Returns the cost of what was sent.
    fn take_turn(&mut self, now: Time, volume: VolumeSlot) -> Option<u32> {
        let backlog = &mut self.volumes[volume.0].backlog;
        let slot = match backlog.credits.next(now) {
            Ok(slot) => slot,
            Err(due) => {
                backlog.may_send = false;
                if due != Time::NEVER && (backlog.credit_alarm <= now || due < backlog.credit_alarm)
                {
                    backlog.credit_alarm = due;
                    self.timers.push(Reverse((due, Timer::Volume(volume))));
                }
                return None;
            }
        };
        let (job, route) = (&self.jobs[slot.0], self.route(&self.jobs[slot.0]));
        let credits = &mut self.volumes[volume.0].backlog.credits;
        if job.error.is_none() && credits.hold_if_stalled(now, route, slot) {
            return Some(0);
        }
        let cost = self.send_piece(now, slot);
        if self.jobs[slot.0].is_divided() {
            self.complete_if_done(now, slot);
        } else {
            self.wait_for_credit(now, slot, true);
        }
        Some(cost.unwrap_or(0))
    }

    /// Sends the command's next piece on credit, if it has one, and returns its cost.
    fn send_piece(&mut self, now: Time, slot: JobSlot) -> Option<u32> {
        let job = &self.jobs[slot.0];
        if job.is_divided() {
            return None;
        }
        let (volume, route) = (job.volume, self.route(job));
        let credit = self.volumes[volume.0].backlog.credits.at(now, route.node);
        let mut piece = self.next_piece(now, slot, credit.piece_blocks())?;
        let cost = piece.cost();
        piece.is_excess = true;
        piece.debit = Some(self.volumes[volume.0].backlog.credits.debit(now, route, cost));
        self.launch(now, piece);
        Some(cost)
    }

    /// Where the command's next piece is bound for.
    fn route(&self, job: &Job) -> Route {
        let (map, key) = (self.feed.map(), self.volumes[job.volume.0].key_at(job.cursor));
        let id = map.group_of(key);
        let group = map.group(id).expect("volumes attach once there are groups");
        match job.kind.is_write() {
            true => Route { node: group.primary(), flow: Flow::Writes(id) },
            false => Route { node: steer::usual_member(group, key), flow: Flow::Reads(id) },
        }
    }

    fn next_piece(&mut self, now: Time, slot: JobSlot, max_blocks: u16) -> Option<Piece> {
        let job = &mut self.jobs[slot.0];
        if job.is_divided() || job.error.is_some() {
            job.cursor = job.range.end;
            return None;
        }
        let range = divide::first_piece(&job.kind, job.cursor..job.range.end, max_blocks);
        let key = self.volumes[job.volume.0].key_at(range.start);
        let work = match &job.kind {
            Kind::Read(_) => Work::Read { sums_only: false, salvage: None },
            Kind::Status(_) => Work::Read { sums_only: true, salvage: None },
            Kind::Zero => Work::Write(divide::write_of(key, &range, None)),
            Kind::Write(data) => {
                let within = |offset: u64| (offset - job.range.start).exact::<usize>();
                let data = data.slice(within(range.start)..within(range.end));
                Work::Write(divide::write_of(key, &range, Some(data)))
            }
        };
        job.cursor = range.end;
        job.pieces += 1;
        let piece = Piece::new(slot, job.volume, key, range, work);
        self.volumes[job.volume.0].backlog.spend(now, &piece);
        Some(piece)
    }
}
