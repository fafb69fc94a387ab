//! The pieces that are at nodes, each from its first try to its answer.
//!
//! A write keeps its number through every try, so it takes effect once. It fails only on a refusal
//! of its latest try: peering has settled the tries of earlier intervals, and the primary will not
//! admit it in this one. Everything else is waited out.
//!
//! A try names the interval that this lane's map shows, and that map is at least as new as every
//! write that the lane has seen acknowledged. So under the lease one member's answer is enough.

mod deposits;
mod groups;
mod hedge;
mod heirs;
mod liveness;
mod overdue;
mod questions;
mod relays;
mod reminders;
mod retry;
mod steer;
mod transit;
mod waits;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use ballast_map::{ByPool, Epoch, Map, NodeId, Peer, Time};
use ballast_wire::client::{Earlier, Outcome, Pass, Refusal, Reply, Request, Write};
use ballast_wire::control::FromGateway;
use ballast_wire::old_disks::{KeptProofs, Proof};
use ballast_wire::share::SMALL_COST;
use ballast_wire::{Blocks, MapNews, Message, Position};
use rustc_hash::FxHashMap;

use self::groups::Groups;
use self::hedge::Hedging;
use self::liveness::Liveness;
use self::overdue::Overdue;
use self::questions::Questions;
use self::reminders::Reminders;
use self::steer::Steering;
pub use self::steer::usual_member;
use self::transit::Transits;
use super::divide;
use super::piece::{Path, Piece, Work};
use super::read::Salvage;
use crate::access::trail::Fate;
use crate::guest::CommandError;
use crate::lane::Lane;
use crate::slot::{JobSlot, VolumeSlot};

/// A sweep that is this late means that the lane itself was not running.
const OWN_PAUSE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct InFlight {
    /// By the number that their requests carry.
    pieces: FxHashMap<u64, Piece>,
    groups: Groups,
    pub reminders: Reminders,
    offers: deposits::Offers,
    /// One pool may be far slower than the next, or down, so each has its own estimates and budget.
    steering: ByPool<Steering>,
    hedging: ByPool<Hedging>,
    heirs: heirs::Heirs,
    transits: Transits,
    liveness: Liveness,
    overdue: Overdue,
    questions: Questions,
    slowest_write: ByPool<retry::Slowest>,
    retry_budget: ByPool<retry::Budget>,
    /// When to look at the piece with each number.
    timers: BinaryHeap<Reverse<(Time, u64)>>,
    sweep_due: Option<Time>,
    /// When long waits were last reported, unless the monitor has been told that they are over.
    waits_reported: Option<Time>,
    has_new_map: bool,
}

/// A piece that is no longer in flight.
pub enum Answered {
    /// A read, with blocks that have been verified.
    Read(Piece, Blocks),
    /// A read whose group has been fenced. It is to be launched again.
    Fenced(Piece),
    /// An inquiry about a request that never took effect. Its piece is to be written now.
    NeverWritten(Piece),
    /// A write, or anything that has failed.
    Done(Piece, Result<(), CommandError>),
}

impl InFlight {
    pub fn new(left: KeptProofs, lanes: u8) -> Self {
        Self { reminders: Reminders::new(left, lanes), ..Self::default() }
    }

    /// Gives `piece` its number and its first try.
    pub fn launch(&mut self, lane: &mut Lane, now: Time, mut piece: Piece) {
        let volume = &lane.volumes[piece.volume];
        piece.revision = volume.grant().map_or(0, |grant| grant.revision);
        let must_fence = std::mem::take(&mut piece.must_fence)
            && piece.path.as_ref().is_none_or(|it| !it.is_in_ancestor());
        if let Work::Read { sums_only, .. } = piece.work
            && (must_fence || self.needs_fence(lane, &piece))
        {
            piece.work = Work::Fence { sums_only };
        }
        let number = lane.next_number();
        match piece.work {
            Work::Read { .. } => lane.counters.reads += 1,
            Work::Fence { .. } => lane.counters.fences += 1,
            Work::Write(_) => lane.counters.writes += 1,
        }
        if !piece.is_read() {
            self.groups.begin_write(piece.key, number);
        }
        if let (Work::Write(_), Some(incarnation)) = (&piece.work, lane.session.incarnation())
            && !piece.is_inquiry()
        {
            piece.note(lane, Fate::Sent(Earlier { incarnation, number }));
        }
        self.retry_budget.of_mut(piece.key.volume.pool()).earn();
        self.questions.earn();
        self.send_try(lane, now, number, &mut piece);
        (piece.launched, piece.first_epoch) = (now, piece.latest_epoch);
        piece.first_asked = piece.latest().0;
        if piece.is_read() {
            self.plan_hedge(lane, now, number, &mut piece);
        }
        self.pieces.insert(number, piece);
    }

    /// A primary whose interval began after the gateway ended has refused its writes all along,
    /// and committed what it inherited. Any other has to be asked.
    fn needs_fence(&self, lane: &Lane, piece: &Piece) -> bool {
        let fence = lane.volumes[piece.volume].grant().map_or(Epoch(0), |grant| grant.fence);
        let fence = piece.path.as_ref().map_or(fence, |path| path.level().fence);
        piece.group(lane.feed.map()).interval < fence && self.groups.fenced(piece.key) < fence
    }

    fn send_try(&mut self, lane: &mut Lane, now: Time, number: u64, piece: &mut Piece) {
        let map = lane.feed.map();
        let group = piece.group(map);
        let volume = &lane.volumes[piece.volume];
        let grant = volume.grant().expect("a volume with jobs is attached");
        if piece.interval != group.interval {
            (piece.interval, piece.tries) = (group.interval, 0);
            piece.asked.clear();
        }
        let node = if piece.is_read() {
            self.steering.of_mut(piece.key.volume.pool()).choose(now, lane, piece)
        } else {
            group.primary()
        };
        piece.asked.retain(|(asked, _)| *asked != node && group.acting.contains(asked));
        piece.asked.push((node, now));
        piece.alarm = None;
        if !piece.is_read() {
            self.overdue.handle_write_sent(now);
            self.plan_watch(now + self.overdue.patience(), number, piece);
        }
        piece.tries = piece.tries.saturating_add(1);
        piece.latest_epoch = group.interval.max(grant.epoch);

        let level = piece.path.as_ref().map(Path::level);
        // Nobody else can have written it since the grant's map.
        let is_ours = grant.exclusive || level.is_some_and(|level| level.snapshot.is_some());
        let confirm = !(is_ours && lane.session.holds_lease(now))
            || piece.is_read() && lane.session.shares_machine_with(map, node);
        lane.counters.confirmed_reads += u64::from(confirm && piece.is_read());
        let (acknowledged, settled) = self.groups.progress(piece.key);
        let since = self.groups.settled_since(piece.key, number);
        let request = Request {
            number,
            incarnation: lane.session.incarnation().expect("volumes end with their incarnation"),
            epoch: piece.latest_epoch,
            key: piece.key,
            stack: level.map(|level| level.stack.clone()),
            pass: level.map_or(grant.pass, |level| level.pass),
            acknowledged,
            proof: self.groups.proof(piece.key),
            haste: lane.batch_timer.of(grant.pool()).haste(),
            demand: volume.backlog.demand(piece, self.transits.to(node)),
            action: piece.action(
                (settled, since),
                confirm,
                level.map_or(grant.fence, |it| it.fence),
            ),
        };
        lane.out.push_back((Peer::Node(node), Message::Request(request)));
    }

    pub fn handle_reply(
        &mut self,
        lane: &mut Lane,
        now: Time,
        from: NodeId,
        reply: Reply,
    ) -> Option<Answered> {
        let Reply { number, epoch, credit, spent_us, proof, committed, outcome, .. } = reply;
        let Some(piece) = self.pieces.get(&number) else {
            self.steering.iter_mut().for_each(|it| it.handle_straggler(now, number, from));
            return None;
        };
        let sent = piece.sent_to(from)?;
        let backlog = &mut lane.volumes[piece.volume].backlog;
        backlog.credits.hear(now, piece.debit, credit);
        backlog.window.hear(now, piece.cost(), now - sent, credit.window);
        if piece.cost() <= SMALL_COST && piece.tries == 1 {
            let spent = Duration::from_micros(spent_us.into());
            self.transits.record(from, (now - sent).saturating_sub(spent));
        }
        // What a guest has read must no more be lost unnoticed than what it has written.
        let map = lane.feed.map();
        if let Some((acknowledged, given_up)) = committed
            && given_up == map.given_up_in(map.group_of(piece.key))
            && acknowledged.interval <= piece.latest_epoch
            && acknowledged > self.groups.progress(piece.key).0
        {
            let proof = Proof { group: map.group_of(piece.key), acknowledged, pass: proof };
            self.groups.acknowledge(proof, given_up, self.reminders.last_boot.0, Epoch(0));
        }
        let (is_read, is_latest) = (piece.is_read(), epoch == piece.latest_epoch);
        match outcome {
            Outcome::Read(blocks) | Outcome::Layered { blocks, .. } if is_read => {
                self.handle_blocks(lane, now, number, from, blocks)
            }
            Outcome::Lost(blocks) if is_read => {
                self.note_lost(number, false);
                self.handle_blocks(lane, now, number, from, blocks)
            }
            Outcome::Hopeless(blocks) if is_read => {
                self.note_lost(number, true);
                self.handle_blocks(lane, now, number, from, blocks)
            }
            // A reminder may have left this write out, and the disks may have forgotten it. The
            // retry will find it, or make it again.
            Outcome::Written(_)
                if epoch
                    < piece.group(lane.feed.map()).interval.min(self.reminders.last_boot.1) =>
            {
                None
            }
            Outcome::Written(position) if !is_read => {
                self.slowest_write
                    .of_mut(piece.key.volume.pool())
                    .record(now, now - piece.latest().1);
                self.overdue.handle_written(now, piece.latest().1);
                self.handle_written(lane, now, number, from, (position, proof))
            }
            Outcome::Refused(refusal) if is_latest => {
                self.handle_refusal(lane, now, number, from, refusal)
            }
            _ => None,
        }
    }

    fn handle_written(
        &mut self,
        lane: &mut Lane,
        now: Time,
        number: u64,
        from: NodeId,
        (position, proof): (Position, Pass),
    ) -> Option<Answered> {
        if position.interval > lane.feed.map().epoch {
            // A read must not ask an interval older than this write's. The retry will be answered.
            lane.feed.want(now, position.interval, Peer::Node(from));
            return None;
        }
        let map = lane.feed.map();
        let id = map.group_of(self.pieces[&number].key);
        if map.group(id).is_some_and(|it| position.interval < it.interval.min(map.given_up_in(id)))
        {
            // An operator may have given this write up since. The retry will find it, or make it again.
            return None;
        }
        let mut piece = self.take_piece(number);
        // Zeroing what is not there need not pass through the log, and so fences nothing.
        let is_zero = matches!(piece.work, Work::Write(Write::Zero(_) | Write::Erase(_)));
        let fenced = if is_zero || piece.is_inquiry() { Epoch(0) } else { piece.first_epoch };
        let proof = Proof { group: map.group_of(piece.key), acknowledged: position, pass: proof };
        self.groups.acknowledge(proof, map.given_up_in(id), self.reminders.last_boot.0, fenced);
        if let Work::Fence { sums_only } = piece.work {
            piece.work = Work::Read { sums_only, salvage: None };
            piece.begin_again();
            return Some(Answered::Fenced(piece));
        }
        Some(Answered::Done(piece, Ok(())))
    }

    fn handle_refusal(
        &mut self,
        lane: &mut Lane,
        now: Time,
        number: u64,
        from: NodeId,
        refusal: Refusal,
    ) -> Option<Answered> {
        let error = match refusal {
            Refusal::Stale(epoch) => {
                lane.feed.want(now, epoch, Peer::Node(from));
                return None;
            }
            Refusal::Busy | Refusal::Garbled => {
                self.retry_soon(lane, now, number, from);
                return None;
            }
            Refusal::NeverWritten if self.pieces[&number].is_inquiry() => {
                return Some(Answered::NeverWritten(self.take_piece(number)));
            }
            Refusal::Denied | Refusal::Ended | Refusal::NeverWritten => CommandError::Denied,
            Refusal::NoSpace => CommandError::NoSpace,
            Refusal::Unreadable => CommandError::Unreadable,
        };
        Some(Answered::Done(self.take_piece(number), Err(error)))
    }

    /// Ends a piece's tries. If it is a write, its primary may now forget it.
    fn take_piece(&mut self, number: u64) -> Piece {
        let piece = self.pieces.remove(&number).expect("the piece is in flight");
        if !piece.is_read() {
            self.groups.settle(piece.key, number);
        }
        piece
    }
}

impl InFlight {
    fn note_lost(&mut self, number: u64, is_hopeless: bool) {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        if let Work::Read { salvage, .. } = &mut piece.work {
            let salvage =
                salvage.get_or_insert_with(|| Salvage::new(divide::span_of(&piece.range)));
            salvage.is_lost = true;
            salvage.is_hopeless |= is_hopeless;
        }
    }

    fn handle_blocks(
        &mut self,
        lane: &mut Lane,
        now: Time,
        number: u64,
        from: NodeId,
        mut blocks: Blocks,
    ) -> Option<Answered> {
        let piece = self.pieces.get_mut(&number).expect("the piece is in flight");
        let group = piece.group(lane.feed.map());
        let Work::Read { sums_only, salvage } = &mut piece.work else { return None };
        if blocks.span() != divide::span_of(&piece.range)
            || !(*sums_only || blocks.verify(lane.session.checksum_key(), piece.key))
        {
            lane.counters.bad_answers += 1;
            self.retry_soon(lane, now, number, from);
            return None;
        }
        if blocks.is_damaged() && !*sums_only {
            lane.counters.bad_answers += 1;
            let salvage = salvage.get_or_insert_with(|| Salvage::new(blocks.span()));
            salvage.add(piece.interval, from, blocks);
            // A read may fail in passing on every member, so only one that has sought the block can tell.
            let has_hope = salvage.answered.len() < group.acting.len() || !salvage.is_lost;
            if salvage.blocks.is_damaged() && has_hope {
                self.retry_soon(lane, now, number, from);
                return None;
            }
            blocks = std::mem::take(&mut salvage.blocks);
        }
        let is_unreadable = blocks.is_damaged() && !*sums_only;
        let is_hopeless = salvage.as_ref().is_some_and(|it| it.is_hopeless)
            && lane.volumes[piece.volume].backlog.is_background;
        let error = if is_hopeless { CommandError::Hopeless } else { CommandError::Unreadable };
        let piece = self.take_piece(number);
        self.steering.of_mut(piece.key.volume.pool()).handle_answer(now, number, from, &piece);
        Some(if is_unreadable {
            Answered::Done(piece, Err(error))
        } else {
            Answered::Read(piece, blocks)
        })
    }
}

impl InFlight {
    /// The read with this number, if `from` has been asked for it.
    pub fn read_at(&self, number: u64, from: NodeId) -> Option<&Piece> {
        self.pieces.get(&number).filter(|piece| piece.is_read() && piece.sent_to(from).is_some())
    }

    pub fn pieces_mut(&mut self) -> impl Iterator<Item = &mut Piece> {
        self.pieces.values_mut()
    }

    /// Forgets a volume's pieces, with no answer.
    pub fn forget(&mut self, volume: VolumeSlot) {
        for (number, piece) in self.pieces.extract_if(|_, piece| piece.volume == volume) {
            self.groups.settle(piece.key, number);
        }
    }

    pub fn handle_map(&mut self, map: &Map, news: &MapNews) {
        let writes = self.pieces.iter().filter(|(_, piece)| !piece.is_read());
        self.groups.split(map.all_group_bits(), writes.map(|(number, piece)| (*number, piece.key)));
        self.groups.follow_given_up(map, news);
        self.reminders.handle_map(map, news);
        self.questions.handle_map(map);
        self.has_new_map = true;
    }

    pub fn handle_heard(&mut self, now: Time, node: NodeId) {
        self.liveness.handle_heard(now, node);
        self.reminders.relays.last_heard = Some(node);
    }

    pub fn handle_pong(&mut self, now: Time, node: NodeId, token: u64) {
        self.overdue.handle_pong(now, node, token);
    }

    pub fn handle_disconnect(&mut self, lane: &mut Lane, now: Time, node: NodeId) {
        // Each failed dial would otherwise lead to a ping, and that to the next dial.
        if lane.feed.map().is_alive(node) {
            self.liveness.handle_disconnect(now, node);
        }
        self.steering.of_mut(lane.feed.map().pool_of(node)).handle_disconnect(now, node);
        self.retry_all_at(lane, now, node);
        self.sweep_by(now);
    }

    /// Sends again what a new map has overtaken, and what timers call for. Also drops the timers of
    /// answered pieces from the front, so that they wake nobody.
    pub fn send_due(&mut self, lane: &mut Lane, now: Time) {
        self.remind(lane, now);
        if std::mem::take(&mut self.has_new_map) {
            self.retry_overtaken(lane, now);
        }
        while let Some(&Reverse((due, number))) = self.timers.peek()
            && (due <= now || !self.pieces.contains_key(&number))
        {
            self.timers.pop();
            self.handle_alarm(lane, now, due, number);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        let timer = self.timers.peek().map_or(Time::NEVER, |Reverse((due, _))| *due);
        let timer = timer.min(self.reminders.poll_timeout()).min(self.offers.poll_timeout());
        timer.min(self.sweep_due.unwrap_or(Time::NEVER)).min(self.overdue.poll_timeout())
    }

    /// When the lane should have run, if it is so late that it cannot have been running.
    pub fn overslept(&self, now: Time) -> Option<Time> {
        self.sweep_due.filter(|due| *due + retry::SWEEP < now)
    }

    fn sweep_by(&mut self, due: Time) {
        self.sweep_due = Some(self.sweep_due.map_or(due, |earlier| earlier.min(due)));
    }

    /// Names the nodes that are late or silent. Returns the reads that it has given up, since their
    /// commands have failed anyway.
    pub fn watch_nodes(
        &mut self,
        lane: &mut Lane,
        now: Time,
        has_failed: impl Fn(JobSlot) -> bool,
    ) -> Vec<Piece> {
        let mut abandoned = Vec::new();
        let writes = self.pieces.values().filter(|piece| !piece.is_read()).map(Piece::latest);
        self.overdue.ping(now, writes, &mut self.questions, &mut lane.out);
        if let Some(delays) =
            self.overdue.advance(now, lane.feed.map(), &mut self.questions, &mut lane.out)
        {
            lane.tell_monitor(FromGateway::Delays(delays));
            lane.feed.check_leader(now, &mut lane.out);
        }
        if let Some(due) = self.sweep_due.take_if(|due| now >= *due) {
            if now - due > OWN_PAUSE {
                self.liveness.handle_own_pause(now);
            }
            abandoned = self.sweep(lane, now, has_failed);
            self.complain(lane, now);
            self.report_waits(lane, now);
        }
        if !self.pieces.is_empty() || self.liveness.is_watching() {
            self.sweep_by(now + retry::SWEEP);
        }
        abandoned
    }

    fn complain(&mut self, lane: &mut Lane, now: Time) {
        let complaints =
            self.liveness.advance(now, lane.feed.map(), &mut self.questions, &mut lane.out);
        if !complaints.is_empty() {
            lane.tell_monitor(FromGateway::Complaints(complaints));
        }
    }
}
