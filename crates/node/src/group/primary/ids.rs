//! Keeps a group's request ids within what every member's disk has room for.
//!
//! A lane's oldest write never needs a run of its own. So a write that would, and that finds no room,
//! only has to wait for those before it.

use ballast_wire::client::{Earlier, Outcome, Refusal};
use ballast_wire::{RequestId, Requests};

use super::Primary;
use crate::context::Context;
use crate::group::Replica;

/// One gateway's runs, on all its lanes, may take one part in this many of the room, up to `MAX_RUNS`.
const GATEWAY_SHARE: usize = 8;
const MAX_RUNS: usize = 256;

impl Primary {
    pub(super) fn has_room_for_id(&self, cx: &Context, replica: &Replica, id: RequestId) -> bool {
        let requests = &replica.log(cx).requests;
        let (is_new_lane, adds_run) = (!requests.has_lane(id.gateway), adds_run(cx, replica, id));
        if !is_new_lane && !adds_run {
            return true;
        }
        let theirs = self.backups.iter().map(|backup| backup.stream.max_ids);
        let room = theirs.fold(cx.store.max_request_ids(cx.space.groups), usize::min);
        // Another member may have set more lives aside than this one has.
        let spare = Requests::room_set_aside(room).saturating_sub(requests.items_set_aside());
        // Any entry of the tail may be a lane's first.
        let (items, tail) = (requests.items() + spare, replica.log(cx).tail.len());
        if is_new_lane && items + tail >= room {
            return false;
        }
        let runs_to_come = || self.in_flight.iter().filter_map(|entry| entry.adds_run_for);
        let own = requests.runs_of(id.gateway.number)
            + runs_to_come().filter(|it| *it == id.gateway.number).count();
        // Runs leave the last quarter to lanes, which cannot do without.
        !adds_run
            || own < (room / GATEWAY_SHARE).min(MAX_RUNS)
                && items + runs_to_come().count() < room * 3 / 4
    }
}

/// Whether `id` may take one more run, once the tail is applied.
pub(super) fn adds_run(cx: &Context, replica: &Replica, id: RequestId) -> bool {
    let log = replica.log(cx);
    let mut earlier = log.tail.iter().rev().filter_map(|entry| entry.request);
    log.requests.would_add_run(id) && !earlier.any(|other| id.follows(other))
}

/// Whether an earlier life's write took effect. Nothing while that depends on entries yet to commit.
///
/// The asker's map is newer than any that the earlier life had, so no later interval has had the write.
pub(super) fn answer_inquiry(cx: &Context, replica: &Replica, earlier: Earlier) -> Option<Outcome> {
    let (log, Earlier { incarnation, number }) = (replica.log(cx), earlier);
    let mut tail = log.tail.iter().filter_map(|entry| entry.request);
    if !replica.is_active(cx) || tail.any(|id| (id.incarnation, id.number) == (incarnation, number))
    {
        None
    } else if log.requests.remembers(earlier) {
        Some(Outcome::Written(log.commit))
    } else if cx.map().gateways.values().any(|life| *life == incarnation) {
        // The write may still arrive.
        Some(Outcome::Refused(Refusal::Busy))
    } else {
        Some(Outcome::Refused(Refusal::NeverWritten))
    }
}

/// Notes in `failed` that the request has failed for good, unless its gateway has too many there.
pub(super) fn record_failure(failed: &mut Requests, id: RequestId) -> bool {
    let fits = !failed.would_add_run(id) || failed.runs_of(id.gateway.number) < MAX_RUNS;
    if fits {
        failed.record(id);
    }
    fits
}
