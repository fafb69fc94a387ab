//! Going on from a stale copy, when an operator has said that no better one will come.
//!
//! This gives up whatever writes the copy lacks. Its log leaps past every position that the group can
//! have used, so that the other members and the gateways find it ahead of all that they remember.

use ballast_map::{Epoch, GroupId};
use ballast_wire::old_disks::Remnant;
use ballast_wire::{CopyState, Op, Position};

use super::{Group, Role};
use crate::context::Context;

/// More entries than a group can have had.
const LEAP: u64 = 1 << 48;

/// What this node holds of a group.
pub(crate) fn remnant_of(cx: &Context, id: GroupId) -> Remnant {
    let Some(log) = cx.store.log(id) else { return Remnant::Nothing };
    let unapplied = log.tail.iter().filter(|it| it.op != Op::Noop).map(|it| it.position);
    let chunks = || cx.store.chunks(id, None).filter(|it| !cx.map().deleted.contains(it.0.volume));
    let applied = chunks().map(|(_, version)| version);
    let written = applied.filter(|it| *it != Position::UNSYNCED).chain(unapplied).max();
    Remnant::of(log.state, log.last(), written.unwrap_or(Position::ZERO), chunks().count() as u64)
}

impl Group {
    pub fn salvage(&mut self, cx: &mut Context, interval: Epoch) {
        let replica = &mut self.replica;
        if replica.interval != interval || replica.primary() != cx.id || replica.is_complete(cx) {
            return;
        }
        tracing::warn!(group = %replica.id, "going on from a stale copy, on an operator's word");
        replica.commit(cx, u64::MAX);
        let log = replica.log(cx);
        let (sequence, requests) = (log.commit.sequence + LEAP, log.requests.clone());
        // Not of this interval, or the group would count as active before it has peered.
        let commit = Position { interval: Epoch(interval.0.saturating_sub(1)), sequence };
        let chunks = cx.store.chunks(replica.id, None);
        let unsynced: Vec<_> = chunks.filter(|it| it.1 == Position::UNSYNCED).collect();
        for (key, _) in unsynced {
            cx.store.set_version(key, commit).expect("the chunk exists");
        }
        replica.reset(cx, CopyState::Complete, commit, requests);
        cx.store.set_gaps(replica.id, Default::default());
        replica.witness = true;
        self.end_interval(cx);
        self.role = Role::new(cx, &self.replica);
    }
}
