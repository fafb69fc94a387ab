//! Making do with an old copy of a lost block, when an operator says so.
//!
//! That is only for a block whose checksum no member has, so that nothing can show any copy to be
//! current, or to be old. The copy must verify as something that this block once held. It is then
//! written by an ordinary entry, so all members take it or none does, and a later write replaces it.
//!
//! Each step is taken as the monitor repeats the order. So none is taken once it has given up, and a
//! new primary just begins again.

use ballast_map::{ChunkKey, NodeId, NodeState, SEGMENT_BLOCKS, Span};
use ballast_store::{Segment, Want};
use ballast_wire::accept::{Accept, Accepted, Sight};
use ballast_wire::buffer::Buffer;
use ballast_wire::control::FromNode;
use ballast_wire::replica::{Answer, Ask, Body, Finding, Question, Urgency};
use ballast_wire::{Blocks, Checksum, MAX_BLOCKS, Op, Position};

use super::Primary;
use crate::context::Context;
use crate::group::Replica;
use crate::reads::Reader;

/// So many orders are remembered, whether they are finished or not.
const MAX_ORDERS: usize = 8;

#[derive(Default)]
pub(in crate::group) struct Acceptances(Vec<Acceptance>);

struct Acceptance {
    order: Accept,
    sight: Option<Sight>,
    /// The blocks of the segment that the layers in sight have, once our own copy has been read.
    written: u64,
    stage: Stage,
    polls: Vec<Poll>,
    /// The blocks that our own copy could not read, and that have not been accepted.
    damaged: Vec<(ChunkKey, u16)>,
    accepted: u32,
}

#[derive(Clone, Copy)]
enum Stage {
    /// Our own copy is read, and what is damaged in it is mended or given up.
    Reading,
    /// Members say which checksums they have, and all holders what they have kept.
    Asking,
    Committing {
        through: u64,
    },
}

/// A read of one layer on one node, which may be this one.
struct Poll {
    token: u64,
    node: NodeId,
    key: ChunkKey,
    want: Want,
    /// With the chunk's version there.
    found: Option<(Position, Blocks)>,
    /// A holder outside may have missed merges. Its layers above this one are yet to be laid over that.
    climbed: Option<u32>,
}

impl Primary {
    pub fn accept(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        order: Accept,
        sight: Option<Sight>,
    ) {
        let is_valid = order.span.is_valid() && order.span.count <= MAX_BLOCKS;
        if !is_valid || !self.is_active(cx, replica) {
            return;
        }
        let orders = &mut self.acceptances.0;
        let mut acceptance = match orders.iter().position(|it| it.order == order) {
            Some(at) => orders.remove(at),
            None => Acceptance::begin(cx, replica, order, sight),
        };
        if acceptance.polls.iter().all(|poll| poll.found.is_some() && poll.climbed.is_none()) {
            self.take_step(cx, replica, &mut acceptance);
        }
        acceptance.send_questions(cx, replica);
        self.acceptances.0.insert(0, acceptance);
        self.acceptances.0.truncate(MAX_ORDERS);
    }

    fn take_step(&mut self, cx: &mut Context, replica: &mut Replica, acceptance: &mut Acceptance) {
        match acceptance.stage {
            Stage::Reading => acceptance.begin_asking(cx, replica),
            Stage::Asking => {
                for (key, block) in std::mem::take(&mut acceptance.damaged) {
                    let mut tail = replica.log(cx).tail.iter();
                    let is_written = tail.any(|entry| entry.touches(key, Span::block(block)));
                    if is_written || !replica.work.damage.is_lost(key, block) {
                        continue;
                    }
                    let op = acceptance.old_copy(replica, key, block);
                    match op.map(|op| self.propose_in_background(cx, replica, key, op)) {
                        Some(Ok(())) => acceptance.accepted += 1,
                        Some(Err(_)) | None => acceptance.damaged.push((key, block)),
                    }
                }
                // Otherwise there is no room for their entries yet.
                let has_none = |it: &(_, _)| acceptance.old_copy(replica, it.0, it.1).is_none();
                if acceptance.damaged.iter().all(has_none) {
                    acceptance.stage = Stage::Committing { through: replica.last(cx).sequence };
                    acceptance.polls.clear();
                }
            }
            Stage::Committing { through } if replica.log(cx).commit.sequence >= through => {
                let answer = Accepted {
                    token: acceptance.order.token,
                    accepted: acceptance.accepted,
                    still_lost: acceptance.damaged.len().try_into().unwrap_or(u32::MAX),
                };
                cx.tell_monitor(match acceptance.sight {
                    Some(_) => FromNode::AcceptedForClone { answer, written: acceptance.written },
                    None => FromNode::Accepted(answer),
                });
            }
            Stage::Committing { .. } => {}
        }
    }
}

impl Acceptance {
    fn begin(cx: &mut Context, replica: &Replica, order: Accept, sight: Option<Sight>) -> Self {
        let (polls, damaged) = Default::default();
        let mut acceptance =
            Self { order, sight, written: 0, stage: Stage::Reading, polls, damaged, accepted: 0 };
        for layer in cx.store.layers(order.key).collect::<Vec<_>>() {
            acceptance.poll(cx, replica, cx.id, layer.key, Want::Data);
        }
        acceptance
    }

    fn poll(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        node: NodeId,
        key: ChunkKey,
        want: Want,
    ) {
        let token = cx.token();
        self.polls.push(Poll { token, node, key, want, found: None, climbed: None });
        if node == cx.id {
            cx.read(replica.id, Reader::Accept { token }, key, self.order.span, want);
        }
    }

    /// Goes down the layers that a clone reads. What it does not read of an ancestor belongs to others.
    fn keep_to_sight(&mut self) {
        let Some(Sight { layers, hidden }) = &self.sight else { return };
        let (segment, _) = self.order.span.segments().next().expect("a span has a block");
        self.written = 0;
        for Poll { key, found, .. } in self.polls.iter().rev() {
            let is_read = layers.contains(key.layer);
            if let Some(hidden) = hidden {
                let unread = if is_read { hidden | self.written } else { u64::MAX };
                let is_read = |block| unread & Span::block(block).mask_in(segment) == 0;
                self.damaged.retain(|(other, block)| other != key || is_read(*block));
            }
            if let Some((_, blocks)) = found.as_ref().filter(|_| is_read) {
                self.written |= blocks.written_in(segment);
            }
        }
    }

    /// A holder that is down may have the current copy, or a later one than any other.
    fn begin_asking(&mut self, cx: &mut Context, replica: &Replica) {
        self.keep_to_sight();
        let damage = &replica.work.damage;
        if self.damaged.iter().any(|&(key, block)| damage.is_sought(key, block)) {
            return;
        }
        self.damaged.retain(|&(key, block)| damage.is_lost(key, block));
        let mut keys: Vec<_> = self.damaged.iter().map(|(key, _)| *key).collect();
        keys.dedup();
        let is_there = |node: &NodeId| cx.map().state_of(*node) != NodeState::Lost;
        let mut holders: Vec<_> = cx.layout(replica.id).informed().filter(is_there).collect();
        holders.sort_unstable();
        holders.dedup();
        (self.stage, self.polls) = (Stage::Asking, Vec::new());
        for (key, &node) in keys.into_iter().flat_map(|key| holders.iter().map(move |it| (key, it)))
        {
            self.poll(cx, replica, node, key, Want::Kept);
            if replica.acting.contains(&node) {
                self.poll(cx, replica, node, key, Want::Sums);
            }
        }
    }

    fn send_questions(&self, cx: &mut Context, replica: &Replica) {
        for &Poll { token, node, key, want, ref found, climbed } in &self.polls {
            if found.is_some() && climbed.is_none() || node == cx.id {
                continue;
            }
            let question = match (want, climbed) {
                (_, Some(layer)) => {
                    Question::Above { key: key.in_layer(layer), span: self.order.span }
                }
                // A checksum that is in dispute is a checksum too, and would otherwise be withheld.
                (Want::Sums, _) => Question::Sums { key, is_disputed: true },
                _ => Question::Kept { key, span: self.order.span },
            };
            let ask = Ask { token, since: replica.log(cx).commit, urgency: Urgency::Now, question };
            replica.send(cx, node, Body::Ask(ask));
        }
    }

    /// What would make the block read as its latest old copy, unless some member has its checksum.
    fn old_copy(&self, replica: &Replica, key: ChunkKey, block: u16) -> Option<Op> {
        let span = Span::block(block);
        let found = |want| {
            let polls = self.polls.iter().filter(move |it| it.key == key && it.want == want);
            polls.filter_map(|it| Some((it.node, it.found.as_ref()?)))
        };
        if found(Want::Sums).any(|(_, (_, sums))| sums.sums_of(span) != [Checksum::DAMAGED]) {
            return None;
        }
        let copies = found(Want::Kept).filter(|(_, (version, blocks))| {
            let sum = blocks.sums_of(span)[0];
            sum.has_bytes() || sum.is_blank() && version.is_of_an_entry()
        });
        // A member's chunk has the latest version however old its copy is, but an outsider's has its own.
        let (_, (_, blocks)) =
            copies.max_by_key(|(node, (version, _))| (*version, !replica.acting.contains(node)))?;
        Some(match blocks.sums_of(span)[0] {
            Checksum::HOLE => Op::Zero(span),
            Checksum::ZEROED => Op::Mask(span),
            _ => {
                let Blocks { first, sums, data } = blocks.slice(span);
                Op::Write(Blocks { first, sums, data: Buffer::copy(&data) })
            }
        })
    }
}

impl Acceptances {
    /// Whether one of them has asked the question with this token.
    pub fn awaits(&self, token: u64) -> bool {
        self.0.iter().flat_map(|it| &it.polls).any(|poll| poll.token == token)
    }

    fn find(&mut self, token: u64) -> Option<(&mut Acceptance, usize)> {
        self.0.iter_mut().find_map(|acceptance| {
            let at = acceptance.polls.iter().position(|poll| poll.token == token)?;
            Some((acceptance, at))
        })
    }

    /// A disk that fails every read may have the block yet, so what it says does not count.
    pub fn handle_read(
        &mut self,
        cx: &mut Context,
        replica: &mut Replica,
        token: u64,
        blocks: Blocks,
    ) {
        let Some((acceptance, at)) = self.find(token) else { return };
        if blocks.is_damaged() && cx.store.is_unreadable() {
            return;
        }
        let poll = &mut acceptance.polls[at];
        let blocks = match poll.want {
            Want::Sums => blocks,
            _ => replica.work.damage.withhold_disputed(poll.key, blocks),
        };
        if poll.want == Want::Data {
            replica.mend(cx, poll.key, &blocks);
            let damaged = blocks.iter().filter(|(_, sum, _)| *sum == Checksum::DAMAGED);
            acceptance.damaged.extend(damaged.map(|(block, ..)| (poll.key, block)));
        }
        poll.found = Some((cx.store.version(poll.key), blocks));
    }

    /// The same goes for another node's disk, and for a member that is stale.
    pub fn handle_answer(&mut self, cx: &Context, answer: Answer) {
        let Some((acceptance, at)) = self.find(answer.token) else { return };
        let poll = &mut acceptance.polls[at];
        if poll.found.is_some() {
            return poll.climb(cx, answer.finding);
        }
        let Finding::Blocks { version, blocks } = answer.finding else { return };
        let is_sound = match poll.want {
            Want::Sums => blocks.span() == Span::WHOLE && version != Position::UNSYNCED,
            _ => {
                blocks.span() == acceptance.order.span
                    && blocks.verify(cx.store.checksum_key(), poll.key)
            }
        };
        if is_sound {
            let is_member = cx.layout(cx.map().group_of(poll.key)).acting.contains(&poll.node);
            (poll.found, poll.climbed) =
                (Some((version, blocks)), (!is_member).then_some(poll.key.layer));
        }
    }
}

impl Poll {
    /// Lays the holder's next layer over what it has shown, except in segments that no merge has brought down.
    fn climb(&mut self, cx: &Context, finding: Finding) {
        let (Some(climbed), Some((version, found))) = (self.climbed, &mut self.found) else {
            return;
        };
        let (layer, blocks) = match finding {
            Finding::Above { layer, blocks }
                if layer > climbed && blocks.span() == found.span() =>
            {
                (layer, blocks)
            }
            Finding::NoneAbove => return self.climbed = None,
            _ => return,
        };
        if !blocks.verify(cx.store.checksum_key(), self.key) {
            return;
        }
        if !cx.map().reads_both(self.key, layer, version.interval) {
            return self.climbed = Some(layer);
        }
        let between: Vec<_> = cx
            .store
            .layers(self.key)
            .filter(|it| (self.key.layer + 1..=layer).contains(&it.key.layer))
            .collect();
        let is_merged = |block: u16| {
            between
                .iter()
                .all(|it| it.segments[usize::from(block / SEGMENT_BLOCKS)] == Segment::Absent)
        };
        let (mut merged, mut data) =
            (Blocks { first: blocks.first, ..Blocks::default() }, Vec::new());
        for (upper, lower) in blocks.iter().zip(found.iter()) {
            let is_there = upper.1.has_bytes() || upper.1 == Checksum::ZEROED;
            let (_, sum, bytes) = if is_there && is_merged(upper.0) { upper } else { lower };
            merged.sums.push(if sum.is_blank() && self.key.layer == 0 {
                Checksum::HOLE
            } else {
                sum
            });
            data.extend_from_slice(bytes);
        }
        (*found, self.climbed) = (Blocks { data: data.into(), ..merged }, Some(layer));
    }
}
