//! A guest's command, from when it is submitted until its last piece is answered.
//!
//! A command that fails is reported only once every piece that was sent has its answer, so that
//! none of it can land later.

use std::ops::Range;
use std::sync::LazyLock;

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, Time};
use bytes::Bytes;
use smallvec::SmallVec;

use crate::attach::VolumeSlot;
use crate::stats::Completion;
use crate::{Answer, ClientId, Command, CommandError, Event, Extent, Gateway, MAX_BYTES, Segment};

/// How much one answer to [`Command::Status`] covers.
const MAX_STATUS_BYTES: u64 = 64 * CHUNK_SIZE;
/// A fill is written this much at a time, and each part waits for the volume's limits.
const FILL_BYTES: u64 = 4 << 20;
/// What a command weighs against the limits below, besides its data.
const COMMAND_BYTES: u64 = 4096;
const MAX_CLIENT_BYTES: u64 = 32 << 20;
const MAX_LANE_BYTES: u64 = 96 << 20;
/// A client may have this much outstanding however much the others have.
const CLIENT_RESERVE: u64 = 256 << 10;

pub struct Client {
    pub volume: VolumeSlot,
    /// The weight of its unfinished commands.
    pub outstanding: u64,
}

/// A command's place in [`Gateway::jobs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobSlot(pub usize);

pub struct Job {
    /// Rises in the order of submission.
    pub serial: u64,
    pub client: ClientId,
    pub volume: VolumeSlot,
    pub kind: Kind,
    /// All that the command covers.
    pub whole: Range<u64>,
    /// The part that is being done. Only a fill has more than one.
    pub range: Range<u64>,
    /// Where the next piece starts.
    pub cursor: u64,
    /// Pieces that have been cut and not answered.
    pub pieces: u32,
    /// Once set, no more pieces are cut.
    pub error: Option<CommandError>,
    /// What it counts for against the bounds on what is outstanding.
    weight: u64,
    tag: u64,
    submitted: Time,
}

/// What a read has found so far is kept by offset, in the order in which it came.
pub enum Kind {
    Read(SmallVec<[(u64, Segment); 1]>),
    Status(Vec<(u64, Extent)>),
    Write(Bytes),
    Zero,
}

impl Client {
    pub fn new(volume: VolumeSlot) -> Self {
        Self { volume, outstanding: 0 }
    }
}

impl Kind {
    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Zero)
    }

    /// As much of `range` as can be done in one go: a write is done no further than it has data.
    fn first_part(&self, range: Range<u64>) -> Range<u64> {
        match self {
            Self::Write(data) => range.start..range.end.min(range.start + data.len() as u64),
            _ => range,
        }
    }

    fn into_answer(self) -> Answer {
        match self {
            Self::Read(mut found) => {
                found.sort_unstable_by_key(|(offset, _)| *offset);
                Answer::Read(found.into_iter().map(|(_, segment)| segment).collect())
            }
            Self::Status(mut found) => {
                found.sort_unstable_by_key(|(offset, _)| *offset);
                let runs = found.chunk_by(|(_, a), (_, b)| a.is_hole == b.is_hole);
                let join = |run: &[(u64, Extent)]| Extent {
                    len: run.iter().map(|(_, extent)| extent.len).sum(),
                    is_hole: run[0].1.is_hole,
                };
                Answer::Status(runs.map(join).collect())
            }
            Self::Write(_) | Self::Zero => Answer::Done,
        }
    }
}

impl Job {
    /// The bytes that the command moves.
    pub fn data_len(&self) -> u64 {
        match self.kind {
            Kind::Read(_) | Kind::Write(_) => self.range.end - self.range.start,
            Kind::Status(_) | Kind::Zero => 0,
        }
    }

    pub fn is_divided(&self) -> bool {
        self.cursor == self.range.end
    }

    /// Moves on to the next part, and says whether there is one.
    fn start_next_part(&mut self) -> bool {
        let has_more = self.error.is_none() && self.range.end < self.whole.end;
        if has_more {
            self.range = self.kind.first_part(self.range.end..self.whole.end);
        }
        has_more
    }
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
        Command::Status { offset, len } => (offset, len, u64::MAX, Kind::Status(Vec::new())),
        Command::Flush => return Ok(None),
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

impl Gateway {
    /// Answered by [`Event::Completed`], in any order. Ignored unless `client` is open.
    pub fn submit(&mut self, now: Time, client: ClientId, tag: u64, command: Command) {
        let serial = self.next_number();
        let Some(state) = self.clients.get_mut(&client) else { return };
        let volume = &mut self.volumes[state.volume.0];
        let size = volume.grant().expect("a volume with clients is attached").size;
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
                return self.events.push_back(Event::Completed { client, tag, result });
            }
        };
        let range = kind.first_part(whole.clone());
        let mut job = Job {
            serial,
            client,
            volume: state.volume,
            kind,
            cursor: range.start,
            whole,
            range,
            pieces: 0,
            error: None,
            weight: COMMAND_BYTES,
            tag,
            submitted: now,
        };
        job.weight += job.data_len();
        let depth = volume.depth.record(volume.jobs);
        self.batch_timer.handle_request(now, self.jobs.is_empty(), depth);
        volume.jobs += 1;
        state.outstanding += job.weight;
        self.outstanding += job.weight;
        let slot = JobSlot(self.jobs.insert(job));
        self.enqueue_unless_held(slot);
    }

    /// Whether to take more commands from `client`. If not, ask again after its next completion.
    pub fn has_room(&self, client: ClientId) -> bool {
        let own = self.clients.get(&client).map_or(0, |client| client.outstanding);
        // None may hold more than is still free, so clients that all want more get equal parts.
        let free = MAX_LANE_BYTES.saturating_sub(self.outstanding);
        own < CLIENT_RESERVE || own < MAX_CLIENT_BYTES.min(free)
    }

    /// The bytes of memory that the volume's former clients still hold, in unfinished commands.
    pub fn abandoned(&self, name: &str) -> u64 {
        self.names.get(name).map_or(0, |slot| self.volumes[slot.0].abandoned)
    }

    /// Reports the command if nothing of it is left to send or to wait for.
    pub(crate) fn complete_if_done(&mut self, now: Time, slot: JobSlot) {
        if self.jobs[slot.0].pieces > 0 || !self.jobs[slot.0].is_divided() {
            return;
        }
        let job = &self.jobs[slot.0];
        self.volumes[job.volume.0].backlog.end(now, job);
        if self.jobs[slot.0].start_next_part() {
            return self.enqueue(slot);
        }
        let job = self.jobs.remove(slot.0);
        self.release_held(&job);
        self.outstanding -= job.weight;
        let volume = &mut self.volumes[job.volume.0];
        volume.jobs -= 1;
        if volume.is_unused() {
            self.attachments_due = now;
        }
        let Some(client) = self.clients.get_mut(&job.client) else {
            volume.abandoned -= job.weight;
            return;
        };
        client.outstanding -= job.weight;
        let (is_write, failed) = (job.kind.is_write(), job.error.is_some());
        let earlier_parts = job.range.start - job.whole.start;
        let (bytes, latency) = (earlier_parts + job.data_len(), now - job.submitted);
        self.meter.record(now, &mut volume.meter, Completion { is_write, bytes, latency, failed });
        self.batch_timer.handle_answer(now, latency, is_write);
        let result = job.error.map_or_else(|| Ok(job.kind.into_answer()), Err);
        self.events.push_back(Event::Completed { client: job.client, tag: job.tag, result });
    }

    /// Sends no more of the commands of a client that has gone.
    pub(crate) fn abandon_jobs(&mut self, client: ClientId) {
        for (_, job) in self.jobs.iter_mut().filter(|(_, job)| job.client == client) {
            job.error = Some(CommandError::Denied);
        }
    }

    /// Forgets a volume's commands, with no answer.
    pub(crate) fn forget_jobs(&mut self, volume: VolumeSlot) {
        for (number, piece) in self.pieces.extract_if(|_, piece| piece.volume == volume) {
            self.groups.settle(piece.key, number);
        }
        self.jobs.retain(|_, job| {
            if job.volume == volume {
                self.outstanding -= job.weight;
            }
            job.volume != volume
        });
    }
}
