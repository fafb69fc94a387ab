//! Making sure, after a read has begun, that the interval still stands.
//!
//! Whoever acts in the next interval is a member now, or the learner that the primary has asked to
//! promote: its *nominee*. If none of those has left this interval, no later one has taken a write.
//! Only the primary knows of a nominee, so it asks that one for itself and for the other members.

use std::collections::VecDeque;

use ballast_map::{COPIES, NodeId};
use ballast_wire::replica::Body;

use super::Replica;
use crate::context::Context;

/// A question beyond these is dropped, and asked again.
const MAX_RELAYED: usize = 64;

#[derive(Default)]
pub(super) struct Confirmations {
    /// The last round asked for, and the last that each member and the nominee have answered.
    round: u64,
    members: [u64; COPIES],
    nominee: u64,
    must_ask: bool,
    relayed: VecDeque<Relayed>,
}

/// Another member's question, which is answered once the nominee has answered ours.
struct Relayed {
    from: NodeId,
    theirs: u64,
    ours: u64,
}

impl Confirmations {
    /// A round that has yet to begin, and soon will.
    pub fn next_round(&mut self) -> u64 {
        self.must_ask = true;
        self.round + 1
    }

    /// The last round that everyone has answered.
    pub fn confirmed(&self, cx: &Context, replica: &Replica, nominee: Option<NodeId>) -> u64 {
        let others = replica.acting.iter().zip(self.members).filter(|(node, _)| **node != cx.id);
        others.map(|(_, round)| round).chain(nominee.map(|_| self.nominee)).min().unwrap_or(0)
    }

    pub fn handle_question(
        &mut self,
        cx: &mut Context,
        replica: &Replica,
        nominee: Option<NodeId>,
        from: NodeId,
        round: u64,
    ) {
        if nominee.is_none() {
            replica.send(cx, from, Body::Confirmed { round });
        } else {
            let ours = self.next_round();
            if self.relayed.len() < MAX_RELAYED {
                self.relayed.push_back(Relayed { from, theirs: round, ours });
            }
        }
    }

    pub fn handle_answer(
        &mut self,
        replica: &Replica,
        nominee: Option<NodeId>,
        from: NodeId,
        round: u64,
    ) {
        let round = round.min(self.round);
        if let Some(index) = replica.acting.iter().position(|node| *node == from) {
            self.members[index] = self.members[index].max(round);
        }
        if nominee == Some(from) {
            self.nominee = self.nominee.max(round);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, replica: &Replica, nominee: Option<NodeId>) {
        if std::mem::take(&mut self.must_ask) {
            self.round += 1;
            for node in replica.other_members(cx).into_iter().chain(nominee) {
                cx.peers.expect(cx.now, node);
                replica.send(cx, node, Body::Confirm { round: self.round });
            }
        }
        while let Some(question) = self.relayed.pop_front_if(|it| it.ours <= self.nominee) {
            replica.send(cx, question.from, Body::Confirmed { round: question.theirs });
        }
    }
}
