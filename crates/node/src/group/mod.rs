//! One node's part in one group, for one interval.
//!
//! The invariant: every member of the acting set holds every write that the group has acknowledged.
//! All that is kept here dies with the interval, except the [`Replica`]: its log, the entries that it
//! has retained, and its repairs.

mod confirm;
mod first_writes;
mod follower;
mod primary;
mod read;
pub(crate) mod repair;
mod replica;
pub(crate) mod rest;
mod salvage;
mod table;

use ballast_cast::Cast;
use ballast_map::{ChunkKey, GatewayId, GroupId, NodeId, Time, VolumeId};
use ballast_wire::accept::{Accept, Sight};
use ballast_wire::client::{Action, Refusal, Request};
use ballast_wire::control::{GroupStatus, Stall};
use ballast_wire::layers::{Census, CensusTopic, Original};
use ballast_wire::replica::Body;
use ballast_wire::{Blocks, CopyState, Debt, Position, Requests};

use self::follower::Follower;
use self::primary::Primary;
use self::read::Reads;
pub(crate) use self::replica::Replica;
pub(crate) use self::salvage::remnant_of;
pub(crate) use self::table::Groups;
use crate::context::Context;
use crate::layers;
use crate::reads::Reader;
use crate::receipt::Receipt;

pub(crate) struct Group {
    pub replica: Replica,
    role: Role,
    reads: Reads,
}

enum Role {
    Primary(Box<Primary>),
    /// A backup, a learner, or the holder of a copy that is no longer wanted.
    Follower(Follower),
}

impl Group {
    fn new(cx: &mut Context, id: GroupId) -> Self {
        if cx.store.log(id).is_none() {
            // A member has no log only when the cluster is new: a disk that is known to be blank
            // or old was given one at boot. If it is old unbeknown to all, peering shows that.
            let is_member = cx.layout(id).acting.contains(&cx.id);
            let state = if is_member { CopyState::Complete } else { CopyState::Blank };
            cx.store.reset(id, state, Position::ZERO, Requests::default());
        }
        let mut replica = Replica::new(cx, id);
        replica.heed_caution(cx);
        let role = Role::new(cx, &replica);
        Self { replica, role, reads: Reads::default() }
    }

    /// Most changes within an interval, to the learners or to who is alive, are met in `advance`.
    pub fn follow_map(&mut self, cx: &mut Context) {
        if !replica::retains(cx, self.replica.id) {
            cx.retained.release(self.replica.id);
            cx.missed.release(self.replica.id);
        }
        self.replica.heed_caution(cx);
        self.replica.work.damage.hurry_all(cx.now);
        if cx.layout(self.replica.id).interval != self.replica.interval {
            let acting = cx.layout(self.replica.id).acting.clone();
            let returned = acting.into_iter().filter(|node| !self.replica.acting.contains(node));
            returned.for_each(|node| cx.quotas.note_return(node));
            cx.comeback.stir(cx.now);
            let was_peering = self.replica.is_member(cx) && !self.replica.is_ready(cx);
            self.end_interval(cx);
            self.replica.enter_interval(cx);
            self.replica.rest_if_idle(cx, was_peering);
            self.role = Role::new(cx, &self.replica);
        } else if let Role::Follower(follower) = &mut self.role {
            follower.quit_if_given_up(cx, &mut self.replica);
        }
    }

    /// A request from an earlier interval is never acknowledged, whatever becomes of its entry.
    fn end_interval(&mut self, cx: &mut Context) {
        self.reads.refuse_all(cx);
        if let Role::Primary(primary) = &mut self.role {
            primary.refuse_all(cx);
        }
    }

    pub fn handle_request(&mut self, cx: &mut Context, receipt: Receipt, request: Request) {
        let Request { key, stack, acknowledged, proof, action, .. } = request;
        let replica = &mut self.replica;
        if receipt.epoch < replica.interval || !replica.is_member(cx) {
            return cx.refuse_as_stale(receipt);
        }
        if cx.store.is_faulty() && !(cx.store.lacks_space() && matches!(action, Action::Read(_))) {
            return cx.refuse(receipt, Refusal::Busy);
        }
        if replica.has_missed(cx, acknowledged) {
            replica.heed_gateway(cx, acknowledged, proof);
            return cx.refuse(receipt, Refusal::Busy);
        }
        match (action, &mut self.role) {
            (Action::Read(_), _)
                if awaits_writer(cx, replica, key.volume, Some(receipt.gateway)) =>
            {
                cx.refuse(receipt, Refusal::Busy)
            }
            (Action::Read(read), role) => {
                if matches!(role, Role::Follower(_))
                    && replica.is_active(cx)
                    && acknowledged > replica.log(cx).commit
                    && proof == cx.proof_of_commit(replica.id, acknowledged)
                {
                    replica.learn_commit(cx, acknowledged);
                }
                self.reads.begin(cx, receipt, (key, stack), read);
            }
            (Action::Write { settled, since, write }, Role::Primary(primary)) => {
                replica.rest.wake();
                primary.write(cx, receipt, (key, stack), (settled, since), write);
            }
            (Action::Write { .. }, Role::Follower(_)) => cx.refuse_as_stale(receipt),
        }
    }

    pub fn handle(&mut self, cx: &mut Context, from: NodeId, body: Body) {
        let nominee = self.nominee();
        let replica = &mut self.replica;
        if rest::is_ended_by(&body) {
            replica.rest.wake();
        }
        match (body, &mut self.role) {
            (Body::Lead(lead), Role::Follower(follower)) if from == replica.primary() => {
                follower.handle(cx, replica, lead);
            }
            (Body::Follow(follow), Role::Primary(primary)) => {
                primary.handle(cx, replica, from, follow)
            }
            (Body::Confirm { round }, _) => {
                self.reads.confirmations.handle_question(cx, replica, nominee, from, round)
            }
            (Body::Confirmed { round }, _) => {
                self.reads.confirmations.handle_answer(replica, nominee, from, round)
            }
            (Body::Forgotten { acknowledged, proof }, _) => {
                replica.heed_proof(cx, acknowledged, proof);
            }
            (Body::Regained { key }, _) if replica.acting.contains(&from) => {
                replica.work.damage.hurry(cx.now, key)
            }
            (Body::Ask(ask), _) => repair::handle_ask(cx, replica, from, ask),
            (Body::Answer(answer), Role::Primary(primary))
                if primary.acceptances.awaits(answer.token) =>
            {
                primary.acceptances.handle_answer(cx, answer)
            }
            (Body::Answer(answer), _) => repair::handle_answer(cx, replica, from, answer),
            (Body::Original { key, block }, Role::Primary(primary)) => {
                primary.check_original(cx, replica, key, block)
            }
            (
                Body::Lead(_) | Body::Follow(_) | Body::Regained { .. } | Body::Original { .. },
                _,
            ) => {}
        }
    }

    pub fn handle_read(&mut self, cx: &mut Context, reader: Reader, blocks: Blocks) {
        let replica = &mut self.replica;
        match (reader, &mut self.role) {
            (Reader::Gateway { receipt, key, interval, absent }, _)
                if interval == replica.interval =>
            {
                read::finish(cx, replica, receipt, key, blocks, absent);
            }
            (Reader::Merge { token }, Role::Primary(primary)) => {
                primary.merge_read(cx, replica, token, blocks)
            }
            (Reader::StackMerge { token }, Role::Primary(primary)) => {
                primary.stack_read(token, blocks)
            }
            (Reader::Layer { token, place, key, .. }, _) => {
                let blocks = replica.work.damage.withhold_disputed(key, blocks);
                replica.mend(cx, key, &blocks);
                if let Some((reader, blocks)) = layers::handle_read(cx, token, place, blocks) {
                    self.handle_read(cx, reader, blocks);
                }
            }
            (Reader::Reclaim { token, .. }, Role::Primary(primary)) => {
                primary.reclaimer.handle_read(cx, replica, token, blocks)
            }
            (Reader::Census { token, index }, Role::Primary(primary)) => {
                primary.counts.handle_read(token, index, &blocks)
            }
            (Reader::Accept { token }, Role::Primary(primary)) => {
                primary.acceptances.handle_read(cx, replica, token, blocks)
            }
            (Reader::Original { lost }, _) => primary::send_original(cx, lost, blocks),
            (Reader::OriginalsProof { key, version, original }, Role::Primary(primary)) => {
                primary.write_original(cx, replica, (key, version), *original, &blocks)
            }
            (Reader::Repair { token }, _) => repair::handle_read(cx, replica, token, blocks),
            (Reader::Peer(source_read), _) => source_read.finish(cx, replica, blocks),
            (reader, _) => abandon_read(cx, reader),
        }
    }

    /// Acts on all that has been heard since the last call.
    fn advance(&mut self, cx: &mut Context) {
        self.replica.note_durable(cx);
        self.replica.begin_mends(cx);
        match &mut self.role {
            Role::Primary(primary) => primary.advance(cx, &mut self.replica),
            Role::Follower(follower) => follower.advance(cx, &mut self.replica),
        }
        self.replica.act_on_proof(cx);
        let nominee = self.nominee();
        self.reads.advance(cx, &mut self.replica, nominee);
        if self.reads.are_waiting() || self.has_rested_enough(cx) {
            self.replica.rest.wake();
        }
        if self.replica.rest.poll_woken() {
            match &mut self.role {
                Role::Primary(primary) => primary.call_members(cx, &self.replica),
                Role::Follower(follower) => follower.report(cx, &self.replica),
            }
        }
    }

    fn has_rested_enough(&self, cx: &Context) -> bool {
        let has_chores =
            || matches!(&self.role, Role::Primary(it) if !it.reclaimer.is_finished(cx));
        self.replica.has_rested_enough(cx) || self.replica.is_resting() && has_chores()
    }

    /// Returns whether anything is unfinished.
    fn tick(&mut self, cx: &mut Context) -> bool {
        let role = match &mut self.role {
            Role::Primary(primary) => primary.tick(cx, &mut self.replica),
            Role::Follower(follower) => follower.tick(cx, &self.replica),
        };
        role | self.reads.tick(cx)
            | self.replica.work.tick(cx, self.replica.id)
            | self.is_released()
            | self.has_rested_enough(cx)
    }

    pub fn status(&self) -> Option<GroupStatus> {
        let Role::Primary(primary) = &self.role else { return None };
        primary.status().cloned()
    }

    /// Whom the group has long been waiting for, if this node is its primary.
    pub fn stalls(&self, cx: &Context) -> Vec<Stall> {
        let Role::Primary(primary) = &self.role else { return Vec::new() };
        primary.stalls(cx, &self.replica)
    }

    /// The acknowledgements that this node is timing, if it is the primary.
    pub fn debts(&self) -> impl Iterator<Item = Debt> {
        let primary = if let Role::Primary(primary) = &self.role { Some(primary) } else { None };
        primary.into_iter().flat_map(|primary| primary.debts())
    }

    /// The one member that the oldest write waits for, and since when, if this node is the primary.
    pub fn straggler(&self) -> Option<(NodeId, Time)> {
        let Role::Primary(primary) = &self.role else { return None };
        primary.straggler()
    }

    /// How many segments it takes with the writes that are under way, if this node leads it.
    pub fn size_if_led(&self, cx: &Context) -> Option<u32> {
        let Role::Primary(primary) = &self.role else { return None };
        Some(cx.store.size_of(self.replica.id) + primary.segments_in_flight().exact::<u32>())
    }

    pub fn free_if_empty(&mut self, cx: &mut Context, key: ChunkKey) {
        if let Role::Primary(primary) = &mut self.role {
            self.replica.rest.wake();
            primary.free_if_empty(cx, &mut self.replica, key);
        }
    }

    pub fn accept(&mut self, cx: &mut Context, order: Accept, sight: Option<Sight>) {
        if let Role::Primary(primary) = &mut self.role {
            self.replica.rest.wake();
            primary.accept(cx, &mut self.replica, order, sight);
        }
    }

    pub fn read_original(&mut self, cx: &mut Context, original: Original) {
        if let Role::Primary(primary) = &self.role {
            self.replica.rest.wake();
            primary.read_original(cx, &self.replica, original);
        }
    }

    pub fn handle_census(&mut self, cx: &mut Context, census: &Census) {
        if let Role::Primary(primary) = &mut self.role
            && (census.topic == CensusTopic::Usage
                || !awaits_writer(cx, &self.replica, census.volume, None))
        {
            self.replica.rest.wake();
            primary.counts.begin(cx, &self.replica, census);
        }
    }

    /// If this node leads the group, and has been through the map's plans: the volumes that it has left.
    pub fn left_to_reclaim(&self, cx: &Context) -> Option<Vec<VolumeId>> {
        let Role::Primary(primary) = &self.role else { return None };
        Some(primary.reclaimer.left_over(cx)?.iter().copied().collect())
    }

    /// Whether the primary has consented to have this node back, in the map's interval. If not, it is asked.
    pub fn seek_consent(&mut self, cx: &mut Context) -> bool {
        assert_eq!(self.replica.interval, cx.layout(self.replica.id).interval);
        let Role::Follower(follower) = &mut self.role else { return false };
        follower.seek_consent(cx, &self.replica)
    }

    /// The node on leave that commits wait for, if this node is the primary and has consented to that.
    #[expect(dead_code, reason = "the leader still asks for every leave")]
    pub fn consented_to(&self, cx: &Context) -> Option<NodeId> {
        self.nominee().filter(|node| cx.layout(self.replica.id).out() == Some(*node))
    }

    fn nominee(&self) -> Option<NodeId> {
        let Role::Primary(primary) = &self.role else { return None };
        primary.nominee()
    }

    fn is_released(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.is_released())
    }
}

impl Role {
    fn new(cx: &mut Context, replica: &Replica) -> Self {
        replica.repeat_proof(cx);
        if replica.primary() == cx.id {
            Self::Primary(Box::new(Primary::new(cx, replica)))
        } else {
            Self::Follower(Follower::new(cx, replica))
        }
    }
}

/// Whether a lane other than the `reader` may yet prove that the volume lacks a write.
fn awaits_writer(
    cx: &Context,
    replica: &Replica,
    volume: VolumeId,
    reader: Option<GatewayId>,
) -> bool {
    cx.map().cautions.withhold(volume, reader)
        || replica
            .awaited_writers(cx)
            .any(|(lane, volumes)| Some(lane) != reader && volumes.contains(volume))
}

/// The read has finished, but its group has gone or has changed its role.
pub(crate) fn abandon_read(cx: &mut Context, reader: Reader) {
    match reader {
        Reader::Gateway { receipt, .. } => cx.refuse_as_stale(receipt),
        Reader::Peer(read) => cx.repairs.source_reads.finished(&read),
        Reader::Layer { token, .. } => {
            if let Some(reader) = cx.layered_reads.abandon(token) {
                abandon_read(cx, reader);
            }
        }
        Reader::Merge { .. }
        | Reader::StackMerge { .. }
        | Reader::Reclaim { .. }
        | Reader::Census { .. }
        | Reader::Accept { .. }
        | Reader::Original { .. }
        | Reader::OriginalsProof { .. }
        | Reader::Repair { .. } => {}
    }
}
