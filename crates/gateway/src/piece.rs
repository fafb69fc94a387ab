//! One request to one group, from its first try to its answer.
//!
//! A write keeps its number through every try, so it takes effect once. It fails only on a refusal
//! of its latest try: peering has settled the tries of earlier intervals, and the primary will not
//! admit it in this one. Everything else is waited out.
//!
//! A try names the interval that this lane's map shows, and that map is at least as new as every
//! write that the lane has seen acknowledged. So under the lease one member's answer is enough.
//! A try may also name a later epoch that every node has, since the node then judges it by that map.
//! No later try names an earlier one.

use std::ops::Range;
use std::time::Duration;

use arrayvec::ArrayVec;
use ballast_map::{COPIES, ChunkKey, Epoch, Group, Map, NodeId, Peer, Time};
use ballast_wire::client::{Action, Outcome, Read, Refusal, Reply, Request, Write};
use ballast_wire::share::{self, SMALL_COST};
use ballast_wire::{Message, Position};

use crate::attach::VolumeSlot;
use crate::command::JobSlot;
use crate::credit::Debit;
use crate::layers::Path;
use crate::read::Salvage;
use crate::{CommandError, Gateway, divide};

pub struct Piece {
    pub job: JobSlot,
    pub volume: VolumeSlot,
    pub key: ChunkKey,
    /// In bytes of the volume.
    pub range: Range<u64>,
    pub work: Work,
    /// Nothing if the volume had only its bottom layer when the piece was launched.
    pub path: Option<Path>,
    /// The volume's view has changed since then.
    pub is_older: bool,
    /// Of the volume's grant at that time.
    pub revision: u64,
    /// Whether it is part of a command that may be held back.
    pub is_excess: bool,
    /// What it holds of its volume's credit.
    pub debit: Option<Debit>,
    /// The nodes that were sent it in `interval`, and when, the latest last.
    pub asked: ArrayVec<(NodeId, Time), COPIES>,
    pub interval: Epoch,
    /// How often it was sent in `interval`.
    pub tries: u8,
    /// When a timer will look at it. Timers set for other times are out of date.
    pub alarm: Option<Alarm>,
    first_epoch: Epoch,
    latest_epoch: Epoch,
}

pub enum Work {
    Read {
        sums_only: bool,
        salvage: Option<Box<Salvage>>,
    },
    /// A read that must first shut an ended gateway's writes out of its group.
    Fence {
        sums_only: bool,
    },
    Write(Write),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Alarm {
    Hedge(Time),
    Retry(Time),
}

impl Piece {
    pub fn new(
        job: JobSlot,
        volume: VolumeSlot,
        key: ChunkKey,
        range: Range<u64>,
        work: Work,
    ) -> Self {
        Self {
            job,
            volume,
            key,
            range,
            work,
            path: None,
            is_older: false,
            revision: 0,
            is_excess: false,
            debit: None,
            asked: ArrayVec::new(),
            interval: Epoch(0),
            tries: 0,
            alarm: None,
            first_epoch: Epoch(0),
            latest_epoch: Epoch(0),
        }
    }

    /// Makes it ready to be launched as a new request.
    pub fn begin_again(&mut self) {
        (self.interval, self.alarm) = (Epoch(0), None);
        if let Work::Read { salvage, .. } = &mut self.work {
            *salvage = None;
        }
    }

    pub fn is_read(&self) -> bool {
        matches!(self.work, Work::Read { .. })
    }

    /// What it costs a disk.
    pub fn cost(&self) -> u32 {
        match &self.work {
            Work::Write(write) => write.cost(),
            Work::Read { sums_only: false, .. } => {
                share::cost(divide::span_of(&self.range).count.into())
            }
            Work::Read { .. } | Work::Fence { .. } => share::cost(1),
        }
    }

    pub fn group<'a>(&self, map: &'a Map) -> &'a Group {
        map.group(map.group_of(self.key)).expect("volumes attach once there are groups")
    }

    /// The node that has the latest try, and since when.
    pub fn latest(&self) -> (NodeId, Time) {
        *self.asked.last().expect("a piece is sent as it is launched")
    }

    /// Whether `map` has brought news that the latest try will not be answered.
    pub fn is_overtaken(&self, map: &Map) -> bool {
        let (group, node) = (self.group(map), self.latest().0);
        let may_read = self.is_read() && group.acting.contains(&node) && !map.is_passed_over(node);
        self.interval != group.interval || !(may_read || node == map.contact(group))
    }

    pub fn sent_to(&self, node: NodeId) -> Option<Time> {
        self.asked.iter().find(|(asked, _)| *asked == node).map(|(_, sent)| *sent)
    }

    fn action(&self, settled: u64, confirm: bool, fence: Epoch) -> Action {
        match &self.work {
            &Work::Read { sums_only, .. } => {
                Action::Read(Read { span: divide::span_of(&self.range), sums_only, confirm, fence })
            }
            Work::Fence { .. } => Action::Write { settled, write: Write::Fence },
            Work::Write(write) => Action::Write { settled, write: write.clone() },
        }
    }
}

impl Gateway {
    /// Gives `piece` its number and its first try.
    pub(crate) fn launch(&mut self, now: Time, mut piece: Piece) {
        let volume = &self.volumes[piece.volume.0];
        if piece.path.is_none() && volume.layers.is_layered() {
            return self.launch_layered(now, piece);
        }
        piece.revision = volume.grant().map_or(0, |grant| grant.revision);
        if let Work::Read { sums_only, .. } = piece.work
            && self.needs_fence(&piece)
        {
            piece.work = Work::Fence { sums_only };
        }
        let number = self.next_number();
        match piece.work {
            Work::Read { .. } => self.counters.reads += 1,
            Work::Fence { .. } => self.counters.fences += 1,
            Work::Write(_) => self.counters.writes += 1,
        }
        if !piece.is_read() {
            self.groups.begin_write(piece.key, number);
        }
        self.retry_budget.earn();
        self.send_try(now, number, &mut piece);
        piece.first_epoch = piece.latest_epoch;
        if piece.is_read() {
            self.plan_hedge(now, number, &mut piece);
        }
        self.pieces.insert(number, piece);
    }

    /// A primary whose interval began after the gateway ended has refused its writes all along,
    /// and committed what it inherited. Any other has to be asked.
    fn needs_fence(&self, piece: &Piece) -> bool {
        let fence = self.volumes[piece.volume.0].grant().map_or(Epoch(0), |grant| grant.fence);
        let fence = piece.path.as_ref().map_or(fence, |path| path.level().fence);
        piece.group(self.feed.map()).interval < fence && self.groups.fenced(piece.key) < fence
    }

    pub(crate) fn send_try(&mut self, now: Time, number: u64, piece: &mut Piece) {
        let map = self.feed.map();
        let group = piece.group(map);
        let volume = &self.volumes[piece.volume.0];
        let grant = volume.grant().expect("a volume with jobs is attached");
        if piece.interval != group.interval {
            (piece.interval, piece.tries) = (group.interval, 0);
            piece.asked.clear();
        }
        let member = piece.is_read().then(|| self.steering.choose(now, map, piece));
        let node =
            member.filter(|it| !map.is_passed_over(*it)).unwrap_or_else(|| map.contact(group));
        let may_answer = |node: &NodeId| group.acting.contains(node) && !map.is_passed_over(*node);
        piece.asked.retain(|(asked, _)| *asked != node && may_answer(asked));
        piece.asked.push((node, now));
        if !piece.is_read() {
            self.overdue.handle_write_sent(now);
        }
        piece.tries = piece.tries.saturating_add(1);
        piece.alarm = None;
        piece.latest_epoch = group.interval.max(grant.epoch).max(self.feed.common_epoch());

        let level = piece.path.as_ref().map(Path::level);
        // Nobody else can have written it since the grant's map.
        let is_ours = grant.exclusive || level.is_some_and(|level| level.snapshot.is_some());
        let confirm = !(is_ours && self.session.holds_lease(now));
        self.counters.confirmed_reads += u64::from(confirm && piece.is_read());
        let (acknowledged, settled) = self.groups.progress(piece.key);
        let request = Request {
            number,
            incarnation: self.session.incarnation().expect("volumes end with their incarnation"),
            epoch: piece.latest_epoch,
            key: piece.key,
            stack: level.map(|level| level.stack.clone()),
            pass: level.map_or(grant.pass, |level| level.pass),
            acknowledged,
            haste: self.batch_timer.haste(),
            demand: volume.backlog.demand(piece, self.transits.to(node)),
            action: piece.action(settled, confirm, level.map_or(grant.fence, |it| it.fence)),
        };
        self.out.push_back((Peer::Node(node), Message::Request(request)));
    }

    pub(crate) fn handle_reply(&mut self, now: Time, from: NodeId, reply: Reply) {
        let Reply { number, incarnation, epoch, credit, spent_us, outcome } = reply;
        if !self.session.is(incarnation) {
            return;
        }
        if outcome == Outcome::Refused(Refusal::Ended) {
            return self.end_incarnation(now);
        }
        let Some(piece) = self.pieces.get(&number) else {
            return self.steering.handle_straggler(now, number, from);
        };
        let Some(sent) = piece.sent_to(from) else { return };
        self.volumes[piece.volume.0].backlog.credits.hear(now, piece.debit, credit);
        if piece.cost() <= SMALL_COST && piece.tries == 1 {
            let spent = Duration::from_micros(spent_us.into());
            self.transits.record(from, (now - sent).saturating_sub(spent));
        }
        let (is_read, is_latest) = (piece.is_read(), epoch == piece.latest_epoch);
        match outcome {
            Outcome::Read(blocks) if is_read => self.handle_blocks(now, number, from, blocks),
            Outcome::Layered { blocks, absent } if is_read => {
                self.note_absent(number, absent);
                self.handle_blocks(now, number, from, blocks);
            }
            Outcome::Lost(blocks) if is_read => {
                self.note_lost(number);
                self.handle_blocks(now, number, from, blocks);
            }
            Outcome::Written(position) if !is_read => {
                self.slowest_write.record(now, now - piece.latest().1);
                self.overdue.handle_written(now, piece.latest().1);
                self.handle_written(now, number, from, position)
            }
            Outcome::Refused(refusal) if is_latest => {
                self.handle_refusal(now, number, from, refusal)
            }
            _ => {}
        }
    }

    fn handle_written(&mut self, now: Time, number: u64, from: NodeId, position: Position) {
        if position.interval > self.feed.map().epoch {
            // A read must not ask an interval older than this write's. The retry will be answered.
            return self.feed.need(now, position.interval, Peer::Node(from));
        }
        let mut piece = self.take_piece(number);
        // Zeroing what is not there need not pass through the log, and so fences nothing.
        let is_zero = matches!(piece.work, Work::Write(Write::Zero(_)));
        let fenced = if is_zero { Epoch(0) } else { piece.first_epoch };
        self.groups.acknowledge(piece.key, position, fenced);
        if let Work::Fence { sums_only } = piece.work {
            piece.work = Work::Read { sums_only, salvage: None };
            piece.begin_again();
            return self.launch(now, piece);
        }
        self.finish(now, piece, Ok(()));
    }

    fn handle_refusal(&mut self, now: Time, number: u64, from: NodeId, refusal: Refusal) {
        let error = match refusal {
            Refusal::Stale(epoch) => return self.feed.need(now, epoch, Peer::Node(from)),
            Refusal::Busy | Refusal::Garbled => return self.retry_soon(now, number, from),
            Refusal::Denied | Refusal::Ended => CommandError::Denied,
            Refusal::NoSpace => CommandError::NoSpace,
            Refusal::Unreadable => CommandError::Unreadable,
        };
        let piece = self.take_piece(number);
        self.finish(now, piece, Err(error));
    }

    /// Ends a piece's tries. If it is a write, its primary may now forget it.
    pub(crate) fn take_piece(&mut self, number: u64) -> Piece {
        let piece = self.pieces.remove(&number).expect("the piece is in flight");
        if !piece.is_read() {
            self.groups.settle(piece.key, number);
        }
        piece
    }

    pub(crate) fn finish(&mut self, now: Time, piece: Piece, result: Result<(), CommandError>) {
        self.repay(now, &piece);
        if result.is_err() {
            self.layering.handle_failure(&piece);
        }
        if piece.is_older {
            self.retire_older(now, &piece);
        }
        let job = &mut self.jobs[piece.job.0];
        job.pieces -= 1;
        job.error = job.error.or(result.err());
        self.complete_if_done(now, piece.job);
    }
}
