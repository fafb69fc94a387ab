//! Guests' commands, each from when it is submitted until its last piece is answered.
//!
//! A command that fails is reported only once every piece that was sent has its answer, so that
//! none of it can land later.

mod schedule;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, Time};
use ballast_wire::control::{FromGateway, Grant};
use bytes::Bytes;
use slab::Slab;
use smallvec::SmallVec;

use super::job::{Job, Kind};
use super::piece::Piece;
use crate::access::doors::Parked;
use crate::access::suspects::Look;
use crate::access::trail::Trail;
use crate::guest::{Answer, ClientId, Command, CommandError, Event, MAX_BYTES};
use crate::lane::Lane;
use crate::layers;
use crate::reports::blame::Waits;
use crate::reports::stats::{Completion, LATE, Latencies, Meter};
use crate::share::savings::Cost;
use crate::slot::{JobSlot, VolumeSlot};

/// How much one answer to [`Command::Status`] covers.
pub const MAX_STATUS_BYTES: u64 = 64 * CHUNK_SIZE;
/// A fill is written this much at a time, and each part waits for the volume's limits.
const FILL_BYTES: u64 = 4 << 20;
/// What a command weighs against the limits below, besides its data.
const COMMAND_BYTES: u64 = 4096;
const MAX_CLIENT_BYTES: u64 = 32 << 20;
const MAX_LANE_BYTES: u64 = 96 << 20;
/// A client may have this much outstanding however much the others have.
const CLIENT_RESERVE: u64 = 256 << 10;

#[derive(Default)]
pub struct Commands {
    jobs: Slab<Job>,
    /// The memory that the jobs stand for, in bytes. Those that wait for one pool take no room from the others'.
    outstanding: ballast_map::ByPool<u64>,
    /// Volumes that may have something to send, in the order of their turns.
    ready: VecDeque<VolumeSlot>,
    /// When to wake each volume that waits for its limits or for credit.
    timers: BinaryHeap<Reverse<(Time, VolumeSlot)>>,
    pub(crate) meter: Meter,
    /// See [`Gateway::set_hurried`](crate::Gateway::set_hurried).
    pub is_hurried: bool,
}

/// The data of one part of a fill. The pages behind it are never written, and so cost nothing.
fn zeroes() -> Bytes {
    static ZEROES: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; FILL_BYTES.exact::<usize>()]);
    Bytes::from_static(&ZEROES)
}

/// What `command` does, and where, in a volume of `size` bytes. A flush does nothing.
fn interpret(command: Command, size: u64) -> Result<Option<(Kind, Range<u64>)>, CommandError> {
    let most = u64::from(MAX_BYTES);
    let (offset, len, most, kind) = match command {
        Command::Read { offset, len } => (offset, len.into(), most, Kind::Read(SmallVec::new())),
        Command::Write { offset, data } => (offset, data.len() as u64, most, Kind::Write(data)),
        Command::Zero { offset, len } => (offset, len, u64::MAX, Kind::Zero),
        Command::Fill { offset, len } => (offset, len, u64::MAX, Kind::Write(zeroes())),
        Command::Damage { offset } => (offset, 1, most, Kind::Damage),
        Command::Status { offset, len }
        | Command::Survey { offset, len }
        | Command::SurveyToWrite { offset, len } => {
            (offset, len, u64::MAX, Kind::Status(Vec::new()))
        }
        Command::Flush => return Ok(None),
        Command::Knock { .. } => return Ok(Some((Kind::Zero, 0..0))),
    };
    if len == 0 || len > most {
        return Err(CommandError::BadLength);
    }
    if offset > size || len > size - offset {
        return Err(CommandError::OutOfRange);
    }
    let len = if let Kind::Status(_) = kind { len.min(MAX_STATUS_BYTES) } else { len };
    Ok(Some((kind, offset..offset + len)))
}

impl Commands {
    pub fn submit(
        &mut self,
        lane: &mut Lane,
        now: Time,
        client: ClientId,
        tag: u64,
        command: Command,
        trail: Option<Arc<dyn Trail>>,
    ) -> bool {
        let serial = lane.next_number();
        let Some(state) = lane.volumes.clients.get_mut(&client) else { return true };
        let volume = &mut lane.volumes.all[state.volume.0];
        let &Grant { size, revision, .. } =
            volume.grant().expect("a volume with clients is attached");
        let pool = volume.pool();
        let payload = if let Command::Write { data, .. } = &command { data.len() } else { 0 };
        let is_zeroes = matches!(
            command,
            Command::Zero { .. } | Command::Fill { .. } | Command::Knock { is_zeroes: true }
        );
        let must_fence = matches!(command, Command::SurveyToWrite { .. });
        let is_read = matches!(command, Command::Read { .. });
        let is_mapping = matches!(command, Command::Status { .. });
        let is_prepaid = state.savings.spend(Cost::of(&command));
        let work = interpret(command, size).and_then(|work| match work {
            Some((kind, _)) if kind.is_write() && volume.layers.is_read_only() => {
                Err(CommandError::ReadOnly)
            }
            work => Ok(work),
        });
        let (kind, whole) = match work {
            Ok(Some(work)) => work,
            nothing => {
                let result = nothing.map(|_| Answer::Done);
                let is_taken = result.is_ok();
                if !is_taken {
                    volume.backlog.limiter.charge(now, payload as u64);
                }
                lane.events.push_back(Event::Completed { client, tag, result });
                return is_taken;
            }
        };
        if kind.is_write() {
            state.entry.last_write = serial;
        }
        if is_mapping {
            (state.entry.mapped_at, state.entry.last_mapping) = (revision, serial);
        }
        if is_mapping || is_read && state.entry.reads_to_note > 0 {
            volume.doors.note_look(&mut state.entry, Look { client, start: whole.start, is_read });
        }
        let must_ask = kind.is_write() && !state.entry.may_write;
        if kind.is_write() && !must_ask {
            volume.doors.last_write = serial;
        }
        // A sharer that waits for its source must not hold its neighbours back.
        let own = (!state.entry.may_write).then(|| volume.own_door(client, state.entry.door));
        let door = own.flatten().filter(|it| it.is_target).map_or(state.entry.door, |it| it.id);
        let range = kind.first_part(whole.clone());
        let mut job = Job {
            serial,
            client,
            door,
            is_parked: must_ask,
            volume: state.volume,
            pool,
            kind,
            cursor: range.start,
            whole,
            range,
            pieces: 0,
            error: None,
            weight: COMMAND_BYTES,
            is_prepaid,
            must_fence,
            trail,
            tag,
            submitted: now,
            waits: Waits::begin(now),
        };
        job.weight += job.data_len();
        let depth = volume.depth.record(volume.jobs);
        lane.batch_timer.of_mut(pool).handle_request(
            now,
            *self.outstanding.of_mut(pool) == 0,
            depth,
        );
        volume.jobs += 1;
        state.outstanding += job.weight;
        *self.outstanding.of_mut(pool) += job.weight;
        if job.kind.is_write() && volume.precedence.is_guarded(client) {
            volume.drain.guard(&job);
        }
        let slot = JobSlot(self.jobs.insert(job));
        if must_ask {
            volume.doors.parked.push(Parked {
                door: state.entry.door,
                client,
                job: slot,
                is_zeroes,
            });
            lane.volumes.due = now;
        } else {
            self.enqueue_unless_held(lane, slot);
        }
        true
    }

    pub fn has_room(&self, lane: &Lane, client: ClientId) -> bool {
        let Some(client) = lane.volumes.clients.get(&client) else { return true };
        // None may hold more than is still free, so clients that all want more get equal parts.
        let taken = || *self.outstanding.of(lane.volumes[client.volume].pool());
        client.outstanding < CLIENT_RESERVE
            || client.outstanding < MAX_CLIENT_BYTES.min(MAX_LANE_BYTES.saturating_sub(taken()))
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn job(&self, slot: JobSlot) -> &Job {
        &self.jobs[slot.0]
    }

    pub fn job_mut(&mut self, slot: JobSlot) -> &mut Job {
        &mut self.jobs[slot.0]
    }

    pub fn has_failed(&self, slot: JobSlot) -> bool {
        self.jobs[slot.0].error.is_some()
    }

    pub fn latencies(&self) -> &Latencies {
        &self.meter.latencies
    }

    pub fn poll_timeout(&self) -> Time {
        let timer = self.timers.peek().map_or(Time::NEVER, |Reverse((due, _))| *due);
        if self.ready.is_empty() { timer.min(self.meter.poll_timeout()) } else { Time(0) }
    }

    /// Tells the monitor what tenants have seen, if that is due.
    pub fn report_traffic(&mut self, lane: &mut Lane, now: Time) {
        let volumes = lane.volumes.all.iter_mut().map(|(_, volume)| volume);
        let meters = volumes.map(|it| (it.grant().map(|grant| grant.volume), &mut it.meter));
        if let Some(traffic) = self.meter.poll_report(now, meters) {
            lane.tell_monitor(FromGateway::Traffic(traffic));
        }
    }

    /// One of a command's pieces has ended for good.
    pub fn finish_piece(
        &mut self,
        lane: &mut Lane,
        now: Time,
        piece: &Piece,
        result: Result<(), CommandError>,
    ) {
        self.repay(lane, now, piece);
        let job = &mut self.jobs[piece.job.0];
        job.pieces -= 1;
        job.error = job.error.or(result.err());
        self.complete_after(lane, now, piece.job, Some(piece));
    }

    /// Reports the command if nothing of it is left to send or to wait for.
    fn complete_if_done(&mut self, lane: &mut Lane, now: Time, slot: JobSlot) {
        self.complete_after(lane, now, slot, None);
    }

    fn complete_after(&mut self, lane: &mut Lane, now: Time, slot: JobSlot, last: Option<&Piece>) {
        if self.jobs[slot.0].pieces > 0 || !self.jobs[slot.0].is_divided() {
            return;
        }
        let job = &self.jobs[slot.0];
        lane.volumes[job.volume].backlog.end(now, job);
        if self.jobs[slot.0].start_next_part() {
            self.jobs[slot.0].waits.begin_again(now);
            return self.enqueue(lane, slot);
        }
        let job = self.jobs.remove(slot.0);
        self.release_held(lane, &job);
        *self.outstanding.of_mut(job.pool) -= job.weight;
        let volume = &mut lane.volumes.all[job.volume.0];
        volume.jobs -= 1;
        if volume.is_unused() || volume.arrivals.is_in_the_way() {
            lane.volumes.due = now;
        }
        let Some(client) = lane.volumes.clients.get_mut(&job.client) else {
            volume.abandoned -= job.weight;
            if volume.doors.draining.remove(&job.serial) {
                layers::heed(lane, job.volume);
            }
            return;
        };
        client.outstanding -= job.weight;
        let (is_write, failed) = (job.kind.is_write(), job.error.is_some());
        let earlier_parts = job.range.start - job.whole.start;
        let (bytes, latency) = (earlier_parts + job.data_len(), now - job.submitted);
        let completion = Completion { is_write, bytes, latency, limited: job.waits.limit, failed };
        self.meter.record(now, &mut volume.meter, completion);
        if latency > LATE {
            self.meter.evidence.charge(
                &mut volume.meter.spell.lost,
                lane.feed.map(),
                now,
                &job,
                last,
            );
        }
        lane.batch_timer.of_mut(job.pool).handle_answer(now, latency, is_write);
        let result = job.error.map_or_else(|| Ok(job.kind.into_answer()), Err);
        lane.events.push_back(Event::Completed { client: job.client, tag: job.tag, result });
    }

    /// Sends no more of the commands of a client that has gone.
    pub fn abandon_jobs(&mut self, client: ClientId) {
        for (_, job) in self.jobs.iter_mut().filter(|(_, job)| job.client == client) {
            job.error = Some(CommandError::Denied);
        }
    }

    /// Forgets a volume's commands, with no answer.
    pub fn forget_jobs(&mut self, volume: VolumeSlot) {
        self.jobs.retain(|_, job| {
            if job.volume == volume {
                *self.outstanding.of_mut(job.pool) -= job.weight;
            }
            job.volume != volume
        });
    }

    /// Fails a command of which nothing has been sent.
    pub fn deny(&mut self, slot: JobSlot) {
        self.jobs[slot.0].error = Some(CommandError::Denied);
    }

    pub fn writes_of(&self, slot: VolumeSlot) -> impl Iterator<Item = &Job> {
        let jobs = self.jobs.iter().map(|(_, job)| job);
        jobs.filter(move |job| job.volume == slot && job.kind.is_write())
    }

    pub fn guard_writes(&mut self, lane: &mut Lane, slot: VolumeSlot) {
        self.writes_of(slot).for_each(|job| lane.volumes[slot].drain.guard(job));
    }

    pub fn enqueue_unless_held(&mut self, lane: &mut Lane, slot: JobSlot) {
        let job = &mut self.jobs[slot.0];
        let drain = &mut lane.volumes[job.volume].drain;
        if std::mem::take(&mut job.is_parked) {
            drain.handle_unparked(job);
        }
        if !drain.hold(slot, job) {
            self.enqueue(lane, slot);
        }
    }

    /// Lets go of what waited for `finished` alone.
    fn release_held(&mut self, lane: &mut Lane, finished: &Job) {
        for slot in lane.volumes[finished.volume].drain.end(finished) {
            self.enqueue_unless_held(lane, slot);
        }
    }
}
