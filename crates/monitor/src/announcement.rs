//! A step of the map as it leaves the thread that orders them: signed, and with those whom it concerns.

use std::sync::Arc;

use ballast_map::{Change, Delta, Epoch, Group, NodeId};
use ballast_wire::{Signer, Steps};
use rustc_hash::FxHashSet;

use crate::state::State;

#[derive(Clone)]
pub struct Announcement {
    pub steps: Steps,
    pub audience: Audience,
}

/// Who is sent a step unasked.
#[derive(Clone)]
pub struct Audience {
    /// At once, and in this order.
    pub nodes: Arc<[NodeId]>,
    /// It changes more than the roles in groups, so everyone else is sent it too, with no hurry.
    pub is_general: bool,
}

/// Word of the epoch of `state`, with no step that leads there. A ring begins again with it.
pub fn fresh_start(signer: &Signer, state: &State) -> Steps {
    Steps::none(Arc::new(signer.sign(state.reach(), state.stamps.chain())))
}

impl Announcement {
    /// `delta` has just led to `state`.
    pub fn of(signer: &Signer, delta: &Delta, state: &State) -> Self {
        let mut steps = fresh_start(signer, state);
        // The first groups travel in a whole map, so that nobody keeps them twice.
        let founded = delta.changes.iter().filter_map(Change::founds).count();
        if founded == 0 || founded < state.map.groups.pools().count() {
            (steps.after, steps.bytes) = (Epoch(delta.epoch.0 - 1), state.stamps.last_step());
        }
        Self { steps, audience: Audience::of(delta, state) }
    }
}

impl Audience {
    fn of(delta: &Delta, state: &State) -> Self {
        let (mut changed, mut is_general) = (Vec::new(), false);
        // A node that is known to be running tells its neighbours of itself.
        let mut heralds = Vec::new();
        for change in &delta.changes {
            match change {
                Change::Group(id, _) => changed.push(*id),
                Change::Leave(node) => changed.extend(state.map.groups_of(*node)),
                Change::Back(node) | Change::Unsteady(node, _) => heralds.push(*node),
                _ => is_general = true,
            }
        }
        // Nothing moves in a group until its primary knows.
        let groups = changed.iter().filter_map(|id| state.map.group(*id));
        let nodes = groups.clone().map(Group::primary).chain(groups.flat_map(Group::informed));
        let nodes = heralds.into_iter().chain(nodes);
        let mut seen = FxHashSet::default();
        Self { nodes: nodes.filter(|node| seen.insert(*node)).collect(), is_general }
    }
}
