//! Which command goes next.
//!
//! A command first waits for its volume's limits, and under overload for its window. It is then sent at once
//! unless it is excess. Excess also waits for credit at the node that it is bound for, and goes a piece at a
//! time. Volumes that have something waiting take turns.

use std::cmp::Reverse;

use ballast_map::Time;
use ballast_wire::MAX_BLOCKS;
use ballast_wire::client::Write;

use super::Commands;
use crate::guest::ClientId;
use crate::lane::Lane;
use crate::path::divide;
use crate::path::in_flight::usual_member;
use crate::path::job::Job;
use crate::path::piece::{Piece, Work};
use crate::share::backlog::Next;
use crate::share::credit::{Flow, Route};
use crate::slot::{JobSlot, VolumeSlot};

/// Commands of up to this many bytes are small.
const SMALL_BYTES: u64 = 32 << 10;

/// The cost of the pieces that are cut in turns before the lane looks for other work.
const TURN_COST: u32 = 128;

impl Commands {
    pub(super) fn enqueue(&mut self, lane: &mut Lane, slot: JobSlot) {
        let Job { volume, is_prepaid, .. } = self.jobs[slot.0];
        let limited = &mut lane.volumes[volume].backlog.limited;
        if is_prepaid {
            limited.push_front(slot)
        } else {
            limited.push_back(slot)
        }
        self.wake_volume(lane, volume);
    }

    /// Charges the commands of `client` that wait for the limits, and lets them go at once.
    pub fn hurry(&mut self, lane: &mut Lane, now: Time, client: ClientId) {
        let Some(volume) = lane.volumes.clients.get(&client).map(|it| it.volume) else { return };
        let backlog = &mut lane.volumes[volume].backlog;
        for slot in &backlog.limited {
            let job = &mut self.jobs[slot.0];
            if job.client == client && !std::mem::replace(&mut job.is_prepaid, true) {
                // The later parts of a fill are paid for too.
                backlog.limiter.charge(now, job.data_len() + job.whole.end - job.range.end);
            }
        }
        backlog.limited.make_contiguous().sort_by_key(|slot| !self.jobs[slot.0].is_prepaid);
        self.wake_volume(lane, volume);
    }

    pub fn wake_volume(&mut self, lane: &mut Lane, slot: VolumeSlot) {
        let Some(volume) = lane.volumes.all.get_mut(slot.0) else { return };
        volume.backlog.may_send = true;
        if !std::mem::replace(&mut volume.backlog.is_ready, true) {
            self.ready.push_back(slot);
        }
    }

    /// Gives back what `piece` held of the window and the credit.
    pub(super) fn repay(&mut self, lane: &mut Lane, now: Time, piece: &Piece) {
        if let Some(debit) = piece.debit {
            // They are older than any that wait, and stay so.
            for job in lane.volumes[piece.volume].backlog.credits.repay(debit).into_iter().rev() {
                self.wait_for_credit(lane, now, job, true);
            }
            lane.volumes[piece.volume].backlog.credits.tidy(debit);
        }
        for next in lane.volumes[piece.volume].backlog.window.release(piece.room).into_iter().rev()
        {
            match next {
                Next::Whole(job) => lane.volumes[piece.volume].backlog.queued.push_front(job),
                Next::OnCredit(job) => self.wait_for_credit(lane, now, job, true),
            }
        }
        if lane.volumes[piece.volume].backlog.is_waiting() {
            self.wake_volume(lane, piece.volume);
        }
    }

    /// Gives `launch` every piece that may go in this turn.
    pub fn send_ready(
        &mut self,
        lane: &mut Lane,
        launch: &mut impl FnMut(&mut Lane, Piece),
        now: Time,
    ) {
        while let Some(&Reverse((due, slot))) = self.timers.peek()
            && due <= now
        {
            self.timers.pop();
            self.wake_volume(lane, slot);
        }
        self.ready.retain(|slot| lane.volumes.all.contains(slot.0));
        for turn in 0..self.ready.len() {
            self.pass_limits(lane, launch, now, self.ready[turn]);
        }
        let (mut budget, mut idle_turns) = (TURN_COST, 0);
        while idle_turns < self.ready.len() && budget > 0 {
            match self.take_turn(lane, launch, now, self.ready[0]) {
                Some(cost) => (budget, idle_turns) = (budget.saturating_sub(cost), 0),
                None => idle_turns += 1,
            }
            self.ready.rotate_left(1);
        }
        self.ready.retain(|slot| {
            let backlog = &mut lane.volumes[*slot].backlog;
            // A command that was let go during this very turn has no timer yet.
            let start = backlog.limiter.next_start();
            let is_due = !backlog.limited.is_empty() && (start <= now || start != backlog.alarm);
            backlog.is_ready = is_due || backlog.may_send;
            backlog.is_ready
        });
    }

    /// Starts the commands that the volume's limits allow.
    fn pass_limits(
        &mut self,
        lane: &mut Lane,
        launch: &mut impl FnMut(&mut Lane, Piece),
        now: Time,
        volume: VolumeSlot,
    ) {
        while let Some(&slot) = lane.volumes[volume].backlog.limited.front() {
            let (backlog, job) = (&mut lane.volumes[volume].backlog, &mut self.jobs[slot.0]);
            if job.error.is_none() && !job.is_prepaid {
                let start = backlog.limiter.next_start();
                if start > now && !self.is_hurried {
                    if std::mem::replace(&mut backlog.alarm, start) != start {
                        self.timers.push(Reverse((start, volume)));
                    }
                    return;
                }
                backlog.limiter.charge(now, job.data_len());
                job.waits.pass(now, start);
            }
            let job = &self.jobs[slot.0];
            backlog.limited.pop_front();
            let bytes = job.range.end - job.range.start;
            let (is_excess, is_clear) = (backlog.begin(now, job), backlog.is_clear(now));
            let has_limit = backlog.window.has_limit();
            if !is_clear && has_limit {
                lane.batch_timer.of_mut(job.pool).handle_overload(now);
            }
            let is_clear =
                (is_clear || self.is_spared(lane, slot) || self.is_behind_one_group(lane, slot))
                    && !(has_limit && self.stalled_flow(lane, slot).is_some());
            if !is_excess && is_clear {
                self.send_whole(lane, launch, now, slot);
            } else if !is_excess {
                lane.volumes[volume].backlog.queued.push_back(slot);
            } else if is_clear
                && bytes <= SMALL_BYTES
                && lane.volumes[volume].backlog.credits.is_clear(self.route(lane, job))
            {
                while self.send_piece(lane, launch, now, slot).is_some() {}
                self.complete_if_done(lane, now, slot);
            } else {
                self.wait_for_credit(lane, now, slot, false);
            }
        }
    }

    /// Sends a command that needs no credit, and returns its cost.
    fn send_whole(
        &mut self,
        lane: &mut Lane,
        launch: &mut impl FnMut(&mut Lane, Piece),
        now: Time,
        slot: JobSlot,
    ) -> u32 {
        let mut cost = 0;
        while let Some(piece) = self.next_piece(lane, now, slot, MAX_BLOCKS) {
            cost += piece.room.cost;
            launch(lane, piece);
        }
        self.complete_if_done(lane, now, slot);
        cost
    }

    fn wait_for_credit(&mut self, lane: &mut Lane, now: Time, slot: JobSlot, goes_first: bool) {
        let job = &self.jobs[slot.0];
        let route = self.route(lane, job);
        lane.volumes[job.volume].backlog.credits.wait(now, route, slot, goes_first);
    }

    /// Moves one of the volume's commands on, if any may go. Returns the cost of what was sent.
    fn take_turn(
        &mut self,
        lane: &mut Lane,
        launch: &mut impl FnMut(&mut Lane, Piece),
        now: Time,
        volume: VolumeSlot,
    ) -> Option<u32> {
        let backlog = &mut lane.volumes[volume].backlog;
        let next = match backlog.next(now) {
            Ok(next) => next,
            Err(due) => {
                backlog.may_send = false;
                if due != Time::NEVER && (backlog.credit_alarm <= now || due < backlog.credit_alarm)
                {
                    backlog.credit_alarm = due;
                    self.timers.push(Reverse((due, volume)));
                }
                return None;
            }
        };
        let (Next::Whole(slot) | Next::OnCredit(slot)) = next;
        if let Some(flow) = self.stalled_flow(lane, slot) {
            lane.volumes[volume].backlog.window.set_aside(flow, next);
            return Some(0);
        }
        if let Next::Whole(_) = next {
            return Some(self.send_whole(lane, launch, now, slot));
        }
        let (job, route) = (&self.jobs[slot.0], self.route(lane, &self.jobs[slot.0]));
        let credits = &mut lane.volumes[volume].backlog.credits;
        if job.error.is_none() && credits.hold_if_stalled(now, route, slot) {
            return Some(0);
        }
        let cost = self.send_piece(lane, launch, now, slot);
        if self.jobs[slot.0].is_divided() {
            self.complete_if_done(lane, now, slot);
        } else {
            self.wait_for_credit(lane, now, slot, true);
        }
        Some(cost.unwrap_or(0))
    }

    /// Sends the command's next piece on credit, if it has one, and returns its cost.
    fn send_piece(
        &mut self,
        lane: &mut Lane,
        launch: &mut impl FnMut(&mut Lane, Piece),
        now: Time,
        slot: JobSlot,
    ) -> Option<u32> {
        let job = &self.jobs[slot.0];
        if job.is_divided() {
            return None;
        }
        let (volume, route) = (job.volume, self.route(lane, job));
        let credit = lane.volumes[volume].backlog.credits.at(now, route.node);
        let mut piece = self.next_piece(lane, now, slot, credit.piece_blocks())?;
        let cost = piece.cost();
        piece.is_excess = true;
        piece.debit = Some(lane.volumes[volume].backlog.credits.debit(now, route, cost));
        launch(lane, piece);
        Some(cost)
    }

    /// Where the command's next piece is bound for.
    fn route(&self, lane: &Lane, job: &Job) -> Route {
        let (map, key) = (lane.feed.map(), lane.volumes[job.volume].key_at(job.cursor));
        let id = map.group_of(key);
        let group = map.group(id).expect("volumes attach once there are groups");
        match job.kind.is_write() {
            true => Route { node: group.primary(), flow: Flow::Writes(id) },
            false => Route { node: usual_member(group, key), flow: Flow::Reads(id) },
        }
    }

    /// That of the command's next piece, if it is to send one.
    fn next_flow(&self, lane: &Lane, slot: JobSlot) -> Option<Flow> {
        let job = &self.jobs[slot.0];
        (job.error.is_none() && !job.is_divided()).then(|| self.route(lane, job).flow)
    }

    /// See [`Window::spares`](crate::share::window::Window::spares).
    fn is_spared(&self, lane: &Lane, slot: JobSlot) -> bool {
        let window = &lane.volumes[self.jobs[slot.0].volume].backlog.window;
        self.next_flow(lane, slot).is_some_and(|flow| window.spares(flow))
    }

    /// Whether all that is in the command's way is for one other group, which may just have stalled.
    fn is_behind_one_group(&self, lane: &Lane, slot: JobSlot) -> bool {
        let backlog = &lane.volumes[self.jobs[slot.0].volume].backlog;
        let Some(debtor) = backlog.window.sole_debtor() else { return false };
        let is_for_debtor = |slot: &JobSlot| self.next_flow(lane, *slot) == Some(debtor);
        !is_for_debtor(&slot) && backlog.queued.front().is_none_or(is_for_debtor)
    }

    /// The command's group, if that has stalled under the window.
    fn stalled_flow(&self, lane: &Lane, slot: JobSlot) -> Option<Flow> {
        let window = &lane.volumes[self.jobs[slot.0].volume].backlog.window;
        self.next_flow(lane, slot).filter(|flow| window.is_stalled(*flow))
    }

    fn next_piece(
        &mut self,
        lane: &mut Lane,
        now: Time,
        slot: JobSlot,
        max_blocks: u16,
    ) -> Option<Piece> {
        let (rest, earlier) = self.jobs[slot.0].follow_trail(lane);
        let flow = self.next_flow(lane, slot);
        let job = &mut self.jobs[slot.0];
        if job.is_divided() || job.error.is_some() {
            job.cursor = job.range.end;
            return None;
        }
        let range =
            if earlier.is_some() { rest } else { divide::first_piece(&job.kind, rest, max_blocks) };
        let key = lane.volumes[job.volume].key_at(range.start);
        let work = match earlier {
            Some(earlier) => Work::Write(Write::Inquiry(earlier)),
            None => job.work_for(lane.session.checksum_key(), key, &range),
        };
        job.cursor = range.end;
        job.pieces += 1;
        let mut piece = Piece::new(slot, job.volume, key, range, work);
        piece.must_fence = job.must_fence;
        piece.trail.clone_from(&job.trail);
        let (backlog, cost) = (&mut lane.volumes[job.volume].backlog, piece.cost());
        backlog.spend(now, cost, !piece.is_read());
        piece.room = backlog.window.take(cost, flow);
        Some(piece)
    }
}
