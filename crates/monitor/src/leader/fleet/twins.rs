//! Tells a node that has moved from a *twin*: a second process with the credential of one that serves.
//!
//! A boot ends the incarnation before it. So a process at another address than the map's is let in only
//! once its predecessor is known to have ended, and meanwhile that is asked whether it is there. An answer
//! proves that both run at once. Being down in the map proves nothing, since a hiccup is enough for that.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Lineage, NodeId, Time};
use ballast_wire::control::{Rejection, ToNode};

use super::liveness::Liveness;
use crate::leader::World;

/// A process that has lost its power leaves no sign but silence.
const GONE_AFTER: Duration = Duration::from_secs(5);
/// The package's unit starts a twin again each second, so it is named for as long as it is enabled.
const NAMED_FOR: Duration = Duration::from_secs(30);
const MAX_QUESTIONS_FOR_A_NODE: usize = 4;

/// A process that has started as some node.
pub struct Applicant {
    pub nonce: u64,
    pub address: SocketAddr,
    pub lineage: Option<Lineage>,
}

/// Whether the node's incarnation was there after the applicant with this nonce had started.
struct Question {
    nonce: u64,
    inquiry: u64,
    is_answered: bool,
}

#[derive(Default)]
pub struct Twins {
    questions: BTreeMap<NodeId, VecDeque<Question>>,
    /// Where and when each node's twin was last rejected.
    rejected: BTreeMap<NodeId, (SocketAddr, Time)>,
}

impl Twins {
    /// Whether the applicant may go on. If not, it has been rejected, or will ask again.
    pub fn admit(
        &mut self,
        world: &mut World,
        liveness: &mut Liveness,
        node: NodeId,
        Applicant { nonce, address, lineage }: Applicant,
    ) -> bool {
        let Some(serving) = world.state.map.nodes.get(&node).map(|it| it.address) else {
            return true;
        };
        // Only one process at a time can hold an address, or the lock on a marker.
        let has_ended = address == serving
            || lineage.is_some() && lineage == world.state.nodes[&node].lineage
            || liveness.is_leaving(node)
            || liveness.silence(world.now, node) >= GONE_AFTER;
        if has_ended {
            return true;
        }
        let questions = self.questions.entry(node).or_default();
        match questions.iter().find(|it| it.nonce == nonce) {
            Some(question) if question.is_answered => {
                self.rejected.insert(node, (address, world.now));
                let reason = Rejection::Twin { serving };
                world.tell_node(node, ToNode::Rejected { nonce, reason });
            }
            Some(_) => {}
            None => {
                questions.truncate(MAX_QUESTIONS_FOR_A_NODE - 1);
                let inquiry = liveness.next_inquiry();
                questions.push_front(Question { nonce, inquiry, is_answered: false });
            }
        }
        false
    }

    /// Takes a heartbeat of the node's incarnation, which echoes `inquiry`. A question is put only now,
    /// since a monitor has one link for each node, and that leads to whichever process spoke last.
    pub fn hear_heartbeat(&mut self, world: &mut World, node: NodeId, inquiry: u64) {
        let Some(questions) = self.questions.get_mut(&node) else { return };
        questions.iter_mut().for_each(|it| it.is_answered |= inquiry >= it.inquiry);
        if let Some(latest) = questions.iter().find(|it| !it.is_answered) {
            world.tell_node(node, ToNode::Inquire { inquiry: latest.inquiry });
        }
    }

    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        let recent = self.rejected.iter().filter(|(_, (_, at))| world.now - *at < NAMED_FOR);
        let warnings = recent.filter_map(|(node, (twin, _))| {
            let serving = world.state.map.nodes.get(node)?.address;
            let name = world.state.name_of((*node).into());
            (serving != *twin).then(|| {
                format!(
                    "a second process has started as {name}, at {twin}, and has been rejected, since \
                     {name} is serving at {serving}. Stop and disable whichever is not meant to run"
                )
            })
        });
        warnings.take(8)
    }
}
