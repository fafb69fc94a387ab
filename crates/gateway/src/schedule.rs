//! Which command goes next.
//!
//! A command first waits for its volume's limits. A small one is then sent at once. Large ones are
//! sent a piece at a time, volumes taking turns, and each volume has a window of them in flight: so
//! a flood queues here, where it delays only its own volume.

use std::cmp::Reverse;
use std::collections::VecDeque;

use ballast_map::Time;
use ballast_wire::MOST_BLOCKS;
use ballast_wire::control::Limits;

use crate::attach::VolumeSlot;
use crate::command::{JobSlot, Kind};
use crate::limit::Limiter;
use crate::piece::{Piece, Work};
use crate::window::Window;
use crate::{Gateway, Timer, cut};

/// Commands of up to this many bytes are small.
const SMALL_BYTES: u64 = 32 << 10;

/// The blocks of large commands that are cut before the lane looks for other work.
const TURN_BLOCKS: u32 = 128;

#[derive(Default)]
pub struct Backlog {
    pub limiter: Limiter,
    pub limited: VecDeque<JobSlot>,
    large: VecDeque<JobSlot>,
    pub window: Window,
    /// When a timer will wake the volume for its limits.
    alarm: Time,
    is_ready: bool,
}

impl Backlog {
    pub fn set_limits(&mut self, now: Time, limits: Limits) {
        self.limiter.set(now, limits);
    }

    fn next_large(&self) -> Option<JobSlot> {
        self.large.front().copied().filter(|_| self.window.has_room())
    }
}

impl Gateway {
    pub(crate) fn enqueue(&mut self, slot: JobSlot) {
        let volume = self.jobs[slot.0].volume;
        self.volumes[volume.0].backlog.limited.push_back(slot);
        self.wake_volume(volume);
    }

    pub(crate) fn wake_volume(&mut self, slot: VolumeSlot) {
        let Some(volume) = self.volumes.get_mut(slot.0) else { return };
        if !std::mem::replace(&mut volume.backlog.is_ready, true) {
            self.ready.push_back(slot);
        }
    }

    /// Gives back the share of its volume's window that `piece` held.
    pub(crate) fn release_window(&mut self, now: Time, piece: &Piece) {
        if piece.window_blocks == 0 {
            return;
        }
        let backlog = &mut self.volumes[piece.volume.0].backlog;
        backlog.window.handle_answer(
            now,
            piece.window_blocks,
            now - piece.asked.last().map_or(now, |it| it.1),
        );
        if backlog.next_large().is_some() {
            self.wake_volume(piece.volume);
        }
    }

    /// A node has had no room for the piece.
    pub(crate) fn send_less(&mut self, now: Time, number: u64) {
        let piece = &self.pieces[&number];
        if piece.window_blocks > 0 && !piece.is_read() {
            let window = &mut self.volumes[piece.volume.0].backlog.window;
            window.ceiling.handle_refusal(now, piece.latest().1);
        }
    }

    pub(crate) fn send_ready(&mut self, now: Time) {
        self.ready.retain(|slot| self.volumes.contains(slot.0));
        for turn in 0..self.ready.len() {
            self.send_small(now, self.ready[turn]);
        }
        let (mut budget, mut idle_turns) = (TURN_BLOCKS, 0);
        while idle_turns < self.ready.len() && budget > 0 {
            match self.volumes[self.ready[0].0].backlog.next_large() {
                Some(job) => {
                    (budget, idle_turns) = (budget.saturating_sub(self.send_large(now, job)), 0)
                }
                None => idle_turns += 1,
            }
            self.ready.rotate_left(1);
        }
        self.ready.retain(|slot| {
            let backlog = &mut self.volumes[slot.0].backlog;
            // A command that was let go during this very turn has no timer yet.
            let start = backlog.limiter.next_start();
            let is_due = !backlog.limited.is_empty() && (start <= now || start != backlog.alarm);
            backlog.is_ready = is_due || backlog.next_large().is_some();
            backlog.is_ready
        });
    }

    /// Starts the commands that the volume's limits allow.
    fn send_small(&mut self, now: Time, volume: VolumeSlot) {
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
            if job.range.end - job.range.start > SMALL_BYTES {
                backlog.large.push_back(slot);
                continue;
            }
            backlog.window.handle_small();
            while let Some(piece) = self.cut_piece(slot, MOST_BLOCKS) {
                self.launch(now, piece);
            }
            self.complete_if_done(now, slot);
        }
    }

    /// Sends one piece, and returns how many blocks of the window it took.
    fn send_large(&mut self, now: Time, slot: JobSlot) -> u32 {
        let most_blocks = self.volumes[self.jobs[slot.0].volume.0].backlog.window.next_piece(now);
        let piece = self.cut_piece(slot, most_blocks);
        let job = &self.jobs[slot.0];
        let backlog = &mut self.volumes[job.volume.0].backlog;
        if job.is_cut() {
            backlog.large.pop_front();
        }
        let Some(mut piece) = piece else {
            self.complete_if_done(now, slot);
            return 0;
        };
        let blocks = cut::span_of(&piece.range).count.min(most_blocks);
        piece.window_blocks = blocks;
        backlog.window.handle_sent(blocks);
        self.launch(now, piece);
        blocks.into()
    }

    fn cut_piece(&mut self, slot: JobSlot, most_blocks: u16) -> Option<Piece> {
        let job = &mut self.jobs[slot.0];
        if job.is_cut() || job.error.is_some() {
            job.cursor = job.range.end;
            return None;
        }
        let range = cut::first_piece(&job.kind, job.cursor..job.range.end, most_blocks);
        let key = self.volumes[job.volume.0].key_at(range.start);
        let work = match &job.kind {
            Kind::Read(_) => Work::Read { sums_only: false, salvage: None },
            Kind::Status(_) => Work::Read { sums_only: true, salvage: None },
            Kind::Zero => Work::Write(cut::seal(key, &range, None)),
            Kind::Write(data) => {
                let within = |offset| (offset - job.range.start) as usize;
                let data = data.slice(within(range.start)..within(range.end));
                Work::Write(cut::seal(key, &range, Some(data)))
            }
        };
        job.cursor = range.end;
        job.pieces += 1;
        Some(Piece::new(slot, job.volume, key, range, work))
    }
}
