//! Notes which member each write was left waiting for, so that a slow answer can say so,
//! and so that the monitors hear of one that has stopped.

use ballast_cast::Cast;
use ballast_map::{NodeId, Time};
use ballast_wire::delay::Straggler;

use super::Primary;
use super::replicate::{InFlight, Stream};
use crate::context::Context;
use crate::group::Replica;

impl Primary {
    /// Marks the entries that have just become durable on every member but one.
    pub(super) fn note_straggler(&mut self, cx: &Context, replica: &Replica) {
        let (mut last, mut all_but_last) = ((replica.durable, cx.id), u64::MAX);
        for stream in self.backups.iter().map(|backup| &backup.stream) {
            all_but_last = all_but_last.min(stream.durable.max(last.0));
            last = last.min((stream.durable, stream.node));
        }
        // Entries are numbered without gaps.
        let Some(first) = self.in_flight.front().map(|entry| entry.position.sequence) else {
            return;
        };
        let count = all_but_last.saturating_add(1).saturating_sub(first).clamped::<usize>();
        for entry in self.in_flight.iter_mut().take(count).rev() {
            if entry.straggler.is_some() {
                break;
            }
            entry.straggler = Some((last.1, cx.now));
        }
    }

    /// Of the oldest entry. Once every member has that, it waits only for a learner that is joining.
    pub fn straggler(&self) -> Option<(NodeId, Time)> {
        let oldest = self.in_flight.front()?;
        let lacks = |stream: &&Stream| stream.durable < oldest.position.sequence;
        let (member, since) = oldest.straggler?;
        let backup = self.backups.iter().map(|it| &it.stream).find(lacks);
        let awaited = backup.or(self.learners.awaited().filter(lacks));
        Some((awaited.map_or(member, |stream| stream.node), since))
    }

    /// For an entry that commits now.
    pub(super) fn straggler_of(&self, now: Time, entry: &InFlight) -> Option<Straggler> {
        let (node, since) = entry.straggler?;
        let crowd = self.backups.iter().find(|backup| backup.stream.node == node)?.crowd;
        Some(Straggler { node, late_us: (now - since).as_micros().clamped(), crowd })
    }
}
