//! Keeps the device's own queue short, since nothing in there can be passed.
//!
//! There are two windows. One is for the journal and tenants' reads, and only keeps a flooded
//! device responsive. The other is for repair, which nobody waits for. That goes in slices, and so
//! few at a time that a tenant's operation finds little ahead of it.
//!
//! Checkpoints are the cost of writes that tenants have made already, and the store spreads them
//! evenly. So they wait in the second window only while floods can be slowed to match.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Time};
use ballast_store::Store;
use ballast_store::device::{Io, IoClass, IoId, IoOp, IoResult, Parts, aligned};
use ballast_wire::share::{self, SMALL_COST};
use bytes::BytesMut;
use rustc_hash::FxHashMap;

use super::LATE;
use super::baseline::Baseline;
use super::channels::Channels;
use super::window::{Slot, Window};

/// The queue that keeps any device busy, beyond its own latency.
pub(super) const AMPLE_QUEUE: Duration = Duration::from_micros(500);
/// The queue that is always allowed, since the node's own turn may take as long.
const MIN_QUEUE: Duration = Duration::from_micros(100);
/// The queue that deferred work may always keep, against the device's own latency.
const QUEUE_SHARE: f64 = 0.5;
/// The least windows. The first has room for a second operation beside the largest.
const AWAITED_RESERVE: f64 = 68.0;
const DEFERRED_RESERVE: f64 = 2.0;
/// A slice's time is a mean over about so many.
const SLICES: u32 = 8;
/// It counts as no longer than this, so that the least share is over five slices a second behind any queue.
const MAX_SLICE_TIME: Duration = Duration::from_millis(6);
/// The time for a block is the least among about so many. Small slices say little, since they mostly wait.
const BLOCK_TIMES: u32 = 4096;
/// A shorter one would be too short to grow again.
const MIN_BLOCK_TIME: Duration = Duration::from_micros(2);
/// Beyond a queue of this many operations, urgent repair has one more place in it for every so many.
const LONG_QUEUE: usize = 16;
const PLACES: usize = 8;
/// What comes within this long of something else is of the same turn.
const AT_ONCE: Duration = Duration::from_micros(20);
const MAX_WINDOW: f64 = 4096.0;
const FIRST_DEFERRED: f64 = 8.0;
const SLICE_BLOCKS: RangeInclusive<usize> = 4..=64;

/// What the rest of the scheduler asks of the device.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// How long a queue deferred work may keep.
    pub queue: Duration,
    pub defers_checkpoints: bool,
    /// The blocks that repair may always move at once.
    pub least_slice: usize,
    /// Whether the disk has had no background work for a moment.
    pub is_calm: bool,
    /// Whether a group is slow or stalled until its repair is done.
    pub is_urgent: bool,
    /// Latency that may be of floods' making must not become the norm.
    pub is_flooded: bool,
}

/// What the brake asks of an operation.
#[derive(Clone, Copy)]
pub(super) struct Operation {
    pub class: IoClass,
    /// Since when something may have waited for it.
    pub awaited_from: Time,
    /// Whether it began in calm, and is no background work itself.
    pub was_calm: bool,
    pub is_discard: bool,
}

pub(super) struct Device {
    awaited: Lane,
    deferred: Lane,
    in_flight: FxHashMap<IoId, Flight>,
    /// For reads, cached writes and durable writes.
    baselines: [Baseline; 3],
    channels: Channels,
    /// When an append last started, and when one has ended since.
    last_append: (Time, Option<Time>),
    latest_latency: Duration,
    /// When an operation last finished, or the device last had none.
    last_progress: Time,
    /// How many of those in flight are repair's.
    repair_in_flight: usize,
    /// How long they have lately taken, with their wait behind tenants.
    slice_time: Option<Duration>,
    /// The least time that they have lately taken for each block.
    block_time: Option<Duration>,
}

/// The store bounds what can wait here.
struct Lane {
    waiting: VecDeque<Sliced>,
    window: Window,
}

/// What is left of one of the store's operations.
struct Sliced {
    io: Io,
    /// The earlier slices of a read.
    gathered: BytesMut,
}

struct Flight {
    operation: Operation,
    /// Its index in `baselines`. Nothing for an operation whose latency says nothing of the queue.
    kind: Option<usize>,
    cost: u32,
    /// Nothing for an operation that went at once.
    slot: Option<Slot>,
    started: Time,
    /// How many other operations the device had then.
    found: usize,
    rest: Option<IoOp>,
    gathered: BytesMut,
}

impl Default for Device {
    fn default() -> Self {
        let lane = |size, reserve| Lane {
            waiting: VecDeque::new(),
            window: Window::new(size, reserve..=MAX_WINDOW),
        };
        let (in_flight, baselines, latest_latency, last_progress) = Default::default();
        Self {
            awaited: lane(4.0 * AWAITED_RESERVE, AWAITED_RESERVE),
            deferred: lane(FIRST_DEFERRED, DEFERRED_RESERVE),
            in_flight,
            baselines,
            channels: Channels::default(),
            last_append: Default::default(),
            latest_latency,
            last_progress,
            repair_in_flight: 0,
            slice_time: None,
            block_time: None,
        }
    }
}

impl Device {
    /// The next operation that there is room for.
    pub fn poll(&mut self, now: Time, store: &mut Store, terms: Terms) -> Option<Io> {
        store.set_channels(self.channels.count());
        while let Some(io) = store.poll_io() {
            if goes_at_once(&io, terms) {
                return Some(self.launch(now, Sliced::new(io), None, terms));
            }
            self.lane(io.class).waiting.push_back(Sliced::new(io));
        }
        let next = self.awaited.pop(now).or_else(|| self.deferred.pop(now));
        let next = next.or_else(|| self.pop_urgent(terms))?;
        Some(self.start(now, next, terms))
    }

    /// Where tenants keep a long queue, only its number of places in that gives urgent repair a share.
    fn pop_urgent(&mut self, terms: Terms) -> Option<Sliced> {
        let queue = self.in_flight.len() - self.repair_in_flight;
        let places = queue.saturating_sub(LONG_QUEUE) / PLACES;
        if !terms.is_urgent || self.repair_in_flight >= places {
            return None;
        }
        let waiting = &mut self.deferred.waiting;
        waiting.remove(waiting.iter().position(|it| it.io.class == IoClass::Background)?)
    }

    /// How long an operation may take before another goes in beside it. That backs off while the
    /// device is slow, since one that serves in order would only be buried.
    fn patience(&self, now: Time, target: Duration) -> Duration {
        let stalled =
            if self.in_flight.is_empty() { Duration::ZERO } else { now - self.last_progress };
        (target * LATE).max(2 * self.latest_latency).max(stalled)
    }

    /// Starts an operation, or its first slice, in its window.
    fn start(&mut self, now: Time, mut next: Sliced, terms: Terms) -> Io {
        let (class, mut rest) = (next.io.class, None);
        if !is_awaited(class) {
            let least = if class == IoClass::Background { terms.least_slice } else { 0 };
            (next.io.op, rest) = split(next.io.op, self.slice(terms).max(least * BLOCK_SIZE));
        }
        let target = self.target(class, kind_of(&next.io.op).unwrap_or_default(), terms.queue);
        let patience = self.patience(now, target);
        let room = self.room_for(class, cost_of(&next.io.op));
        let slot = self.lane(class).window.start(now, room, patience);
        self.launch(now, next, Some((slot, rest)), terms)
    }

    /// How much of its window an operation of this `cost` takes. On a disk that is short of operations, reading
    /// a page of checksums takes as long as a slice, and a window for three slices must not let thirty in.
    fn room_for(&self, class: IoClass, cost: u32) -> u32 {
        if class != IoClass::Background {
            return cost;
        }
        let blocks = self.channels.operation_time().div_duration_f64(self.block_time());
        cost.max(share::cost(blocks.clamped::<usize>().min(*SLICE_BLOCKS.end())))
    }

    /// One that has waited has a `place`: its slot, and what is left of it.
    fn launch(
        &mut self,
        now: Time,
        next: Sliced,
        place: Option<(Slot, Option<IoOp>)>,
        terms: Terms,
    ) -> Io {
        let (Sliced { io, gathered }, (slot, rest)) = (next, place.unzip());
        if self.in_flight.is_empty() {
            self.last_progress = now;
        }
        self.repair_in_flight += usize::from(io.class == IoClass::Background);
        let operation = Operation {
            class: io.class,
            awaited_from: if io.class == IoClass::Journal { self.begin_append(now) } else { now },
            was_calm: terms.is_calm && io.class != IoClass::Background,
            is_discard: matches!(io.op, IoOp::Discard { .. }),
        };
        let (kind, cost, rest) = (kind_of(&io.op), cost_of(&io.op), rest.flatten());
        let (started, found) = (now, self.in_flight.len());
        let flight = Flight { operation, kind, cost, slot, started, found, rest, gathered };
        self.in_flight.insert(io.id, flight);
        io
    }

    /// Returns since when its records may have waited. If it follows at once on the end of another,
    /// they were gathering meanwhile.
    fn begin_append(&mut self, now: Time) -> Time {
        let (last_start, last_end) = std::mem::replace(&mut self.last_append, (now, None));
        if last_end.is_some_and(|end| now - end <= AT_ONCE) { last_start } else { now }
    }

    /// Returns the result that the store is waiting for, unless there are slices to go.
    pub fn finish(
        &mut self,
        now: Time,
        id: IoId,
        result: IoResult,
        terms: Terms,
    ) -> Option<IoResult> {
        let flight = self.in_flight.remove(&id).expect("each operation completes once");
        self.learn(now, &flight, terms);
        let Flight { operation: Operation { class, .. }, rest, mut gathered, .. } = flight;
        self.repair_in_flight -= usize::from(class == IoClass::Background);
        let Ok(bytes) = result else { return Some(result) };
        match &rest {
            None if gathered.is_empty() => return Some(Ok(bytes)),
            Some(IoOp::Read { len, .. }) if gathered.is_empty() => {
                gathered = aligned(bytes.len() + len);
            }
            _ => {}
        }
        gathered.extend_from_slice(&bytes);
        let Some(op) = rest else { return Some(Ok(gathered.freeze())) };
        self.deferred.waiting.push_front(Sliced { io: Io { id, class, op }, gathered });
        None
    }

    /// One that is in flight.
    pub fn operation(&self, id: IoId) -> Operation {
        self.in_flight[&id].operation
    }

    /// How many operations of background work are in flight.
    pub fn background(&self) -> usize {
        self.repair_in_flight
    }

    /// When something that waits may start, if nothing completes.
    pub fn poll_timeout(&self) -> Time {
        let waiting =
            [&self.awaited, &self.deferred].into_iter().filter(|it| !it.waiting.is_empty());
        waiting.map(|lane| lane.window.next_room()).min().unwrap_or(Time::NEVER)
    }

    /// Whether the journal or tenants' reads are waiting for the device.
    pub fn is_backlogged(&self) -> bool {
        !self.awaited.waiting.is_empty()
    }

    /// How long repair of this cost is at the device, if it goes a slice of so many blocks at a time.
    pub fn time_for(&self, cost: u32, slice: usize) -> Duration {
        self.slice_time().min(MAX_SLICE_TIME) * cost / share::cost(slice)
    }

    /// The device moves a block in no longer than this.
    pub fn block_time(&self) -> Duration {
        self.block_time.unwrap_or(self.latency())
    }

    fn slice_time(&self) -> Duration {
        self.slice_time.unwrap_or(self.latency())
    }

    /// How much deferred work the device is given at once.
    pub fn deferred_window(&self) -> f64 {
        self.deferred.window.size()
    }

    /// How long a small durable write takes on the idle device.
    pub fn latency(&self) -> Duration {
        self.baselines[DURABLE].get()
    }

    fn learn(&mut self, now: Time, flight: &Flight, terms: Terms) {
        let class = flight.operation.class;
        if let Some(slot) = flight.slot {
            self.lane(class).window.finish(now, slot, now);
        }
        let Some(kind) = flight.kind else { return };
        let (latency, target) = (now - flight.started, self.target(class, kind, terms.queue));
        if let Some(slot) = flight.slot {
            let room = self.room_for(class, flight.cost);
            self.lane(class).window.adjust(slot, room, latency, target);
        }
        (self.latest_latency, self.last_progress) = (latency, now);
        if class == IoClass::Journal {
            self.channels.observe(flight.found, latency);
            self.last_append.1 = Some(now);
        }
        if class == IoClass::Background {
            let blocks = (flight.cost - share::cost(0)).max(1);
            let (each, aged) = ((latency / blocks).max(MIN_BLOCK_TIME), |it: Duration| {
                it + it * blocks / BLOCK_TIMES
            });
            self.block_time = Some(self.block_time.map_or(each, |it| each.min(aged(it))));
            let mean = self.slice_time();
            self.slice_time =
                Some((mean * (SLICES - 1) + latency.min(2 * MAX_SLICE_TIME)) / SLICES);
        }
        if flight.cost <= SMALL_COST {
            let deferred = &self.deferred.window;
            let may_be_queueing =
                (terms.is_flooded || deferred.is_binding(now)) && !deferred.is_exhausted(now);
            self.baselines[kind].observe(now, latency, may_be_queueing);
        }
    }

    fn target(&self, class: IoClass, kind: usize, queue: Duration) -> Duration {
        let unloaded = self.baselines[kind].get();
        let queue = if is_awaited(class) { AMPLE_QUEUE } else { queue };
        unloaded + unloaded.mul_f64(QUEUE_SHARE).max(MIN_QUEUE) + queue
    }

    /// One slice fills a small window. Two would keep the device busier, but tenants feel each operation's
    /// wake-ups as well as its bytes. A flood's checkpoints need every moment of the device, and get two.
    fn slice(&self, terms: Terms) -> usize {
        let (window, (least, most)) = (self.deferred.window.size(), SLICE_BLOCKS.into_inner());
        let blocks = match terms.is_flooded {
            true => share::blocks_for(window / 2.0),
            false => 1 << share::blocks_for(window.ceil()).clamp(1, most).ilog2(),
        };
        blocks.max(least) * BLOCK_SIZE
    }

    fn lane(&mut self, class: IoClass) -> &mut Lane {
        if is_awaited(class) { &mut self.awaited } else { &mut self.deferred }
    }
}

impl Sliced {
    fn new(io: Io) -> Self {
        Self { io, gathered: BytesMut::new() }
    }
}

impl Lane {
    fn pop(&mut self, now: Time) -> Option<Sliced> {
        self.waiting.pop_front_if(|_| self.window.has_room(now))
    }
}

fn goes_at_once(io: &Io, terms: Terms) -> bool {
    match io.class {
        // A small append does, so that a flooded disk is prompt with the monitor's probe.
        IoClass::Journal => !terms.is_flooded || cost_of(&io.op) <= SMALL_COST,
        IoClass::Read => !terms.is_flooded,
        IoClass::Apply => !terms.defers_checkpoints,
        IoClass::Background => false,
    }
}

fn is_awaited(class: IoClass) -> bool {
    matches!(class, IoClass::Journal | IoClass::Read)
}

fn cost_of(op: &IoOp) -> u32 {
    share::cost(op.bytes().div_ceil(BLOCK_SIZE))
}

const DURABLE: usize = 2;

fn kind_of(op: &IoOp) -> Option<usize> {
    match op {
        IoOp::Read { .. } => Some(0),
        IoOp::Write { durable: false, .. } => Some(1),
        IoOp::Write { durable: true, .. } => Some(DURABLE),
        _ => None,
    }
}

/// The first `slice` bytes of an operation, and the rest if there is any.
fn split(op: IoOp, slice: usize) -> (IoOp, Option<IoOp>) {
    let further = |offset| offset + slice as u64;
    match op {
        op if op.bytes() <= slice => (op, None),
        IoOp::Read { offset, len } => (
            IoOp::Read { offset, len: slice },
            Some(IoOp::Read { offset: further(offset), len: len - slice }),
        ),
        IoOp::Write { offset, parts, durable } => {
            let (first, rest) = split_parts(parts, slice);
            (
                IoOp::Write { offset, parts: first, durable },
                Some(IoOp::Write { offset: further(offset), parts: rest, durable }),
            )
        }
        op => (op, None),
    }
}

fn split_parts(parts: Parts, mut bytes: usize) -> (Parts, Parts) {
    let (mut first, mut rest) = (Parts::new(), Parts::new());
    for mut part in parts {
        let head = part.split_to(bytes.min(part.len()));
        bytes -= head.len();
        first.extend((!head.is_empty()).then_some(head));
        rest.extend((!part.is_empty()).then_some(part));
    }
    (first, rest)
}
