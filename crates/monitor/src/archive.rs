//! The steps of the map that are owed to the [archivists](ballast_wire::archivists), each until they
//! say that they have it.
//!
//! Every monitor keeps the last few, since a leader may die before it has sent them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Delta, Epoch, NodeId, Peer, Time};
use ballast_wire::{MapMessage, Message, Outbox, Signature, weight};

/// How long an archivist has to answer.
const PATIENCE: Duration = Duration::from_millis(250);
/// So many are kept by a monitor that owes none, and sent to one archivist at a time.
const BATCH: usize = 32;
/// For an archivist that is alive and never answers.
const MAX_WEIGHT: usize = 1 << 16;

#[derive(Default)]
pub struct Archive {
    steps: VecDeque<Step>,
    weight: usize,
    next_round: Time,
}

struct Step {
    delta: Arc<Delta>,
    signature: Arc<Signature>,
    /// When it may be sent again.
    due: Time,
    keepers: Vec<NodeId>,
}

impl Archive {
    /// Sends a new step to the `archivists`.
    pub fn push(
        &mut self,
        now: Time,
        (delta, signature): (Arc<Delta>, Arc<Signature>),
        archivists: &[NodeId],
        out: &mut Outbox,
    ) {
        let due = if archivists.is_empty() { now } else { now + PATIENCE };
        let step = Step { delta, signature, due, keepers: Vec::new() };
        out.extend(archivists.iter().map(|node| step.message_to(*node)));
        self.weight += weight(&step.delta);
        self.steps.push_back(step);
        let most = if archivists.is_empty() { BATCH } else { usize::MAX };
        while self.steps.len() > most || self.steps.len() > 1 && self.weight > MAX_WEIGHT {
            self.drop_oldest();
        }
    }

    pub fn handle_kept(&mut self, node: NodeId, epoch: Epoch) {
        if let Ok(at) = self.steps.binary_search_by_key(&epoch, |step| step.delta.epoch)
            && !self.steps[at].keepers.contains(&node)
        {
            self.steps[at].keepers.push(node);
        }
    }

    /// Sends again what has gone unanswered, unless every live node has it by now.
    pub fn tick(&mut self, now: Time, archivists: &[NodeId], common: Epoch, out: &mut Outbox) {
        while self.steps.front().is_some_and(|step| step.delta.epoch <= common) {
            self.drop_oldest();
        }
        if now < self.next_round {
            return;
        }
        let is_owed = |step: &Step, node| step.due <= now && !step.keepers.contains(node);
        for node in archivists {
            for step in self.steps.iter().filter(|step| is_owed(step, node)).take(BATCH) {
                out.push_back(step.message_to(*node));
                self.next_round = now + PATIENCE;
            }
        }
    }

    fn drop_oldest(&mut self) {
        self.weight -= self.steps.pop_front().map_or(0, |step| weight(&step.delta));
    }
}

impl Step {
    fn message_to(&self, node: NodeId) -> (Peer, Message) {
        (node.into(), Message::Map(MapMessage::Archive(self.delta.clone(), self.signature.clone())))
    }
}
