//! Saying in the log what a group is waiting for, once it has committed nothing for seconds.

use std::time::Duration;

use ballast_map::Time;

use super::Primary;
use crate::context::Context;
use crate::group::Replica;

/// The first line is written after this long, and each further one after twice as long as the last.
const FIRST_REPORT: Duration = Duration::from_secs(4);

/// A commit point that has stood still while something was waiting for it.
#[derive(Clone, Copy)]
pub(super) struct Stall {
    commit: u64,
    since: Time,
    next_report: Duration,
}

impl Primary {
    pub(super) fn report_stall(&mut self, cx: &Context, replica: &Replica) {
        let log = replica.log(cx);
        let commit = log.commit.sequence;
        let is_waiting = !self.is_active(cx, replica) || !log.tail.is_empty();
        self.stall.take_if(|stall| !is_waiting || stall.commit != commit);
        if !is_waiting {
            return;
        }
        let stall =
            self.stall.get_or_insert(Stall { commit, since: cx.now, next_report: FIRST_REPORT });
        let lasted = cx.now - stall.since;
        if lasted < stall.next_report {
            return;
        }
        stall.next_report = 2 * lasted;
        let backups = self.backups.iter().map(|backup| backup.stream.describe());
        tracing::warn!(
            group = %replica.id,
            ?lasted,
            layout = ?cx.layout(replica.id),
            commit,
            durable = replica.durable,
            last = log.last().sequence,
            peering = self.peering.describe(),
            stale = ?self.stale,
            backups = ?backups.collect::<Vec<_>>(),
            learners = self.learners.describe(),
            "this group commits nothing"
        );
    }
}
