//! Telling the monitors of requests that have waited for seconds, whatever the cause.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ballast_map::{Map, Time};
use ballast_wire::control::{FromGateway, Stall, Wait};

use super::InFlight;
use crate::lane::Lane;
use crate::path::piece::Piece;

impl InFlight {
    pub(super) fn report_waits(&mut self, lane: &mut Lane, now: Time) {
        let is_late = |piece: &&Piece| now - piece.launched >= Stall::AFTER;
        let mut late = self.pieces.values().filter(is_late).peekable();
        if late.peek().is_none() {
            if self.waits_reported.take().is_some() {
                lane.tell_monitor(FromGateway::Waits(Vec::new()));
            }
        } else if self.waits_reported.is_none_or(|at| now - at >= Stall::REPEAT) {
            let waits = one_for_each_group(late.map(|it| self.wait_of(it, lane.feed.map(), now)));
            lane.tell_monitor(FromGateway::Waits(waits));
            self.waits_reported = Some(now);
        }
    }

    fn wait_of(&self, piece: &Piece, map: &Map, now: Time) -> Wait {
        let node = piece.latest().0;
        Wait {
            stall: Stall { group: map.group_of(piece.key), interval: piece.interval, node },
            lasted: now - piece.launched,
            is_write: !piece.is_read(),
            // Behind a full link, a node is often silent for a moment.
            is_silent: self.liveness.silence(now, node) >= Stall::AFTER,
        }
    }
}

/// A write stands for its group if there is one, since a read finds another member by itself.
fn one_for_each_group(waits: impl Iterator<Item = Wait>) -> Vec<Wait> {
    let mut waits: Vec<_> = waits.collect();
    waits.sort_unstable_by_key(|wait| (wait.is_write, wait.lasted, wait.stall.node));
    let by_group: BTreeMap<_, _> = waits.into_iter().map(|wait| (wait.stall.group, wait)).collect();
    let mut waits: Vec<_> = by_group.into_values().collect();
    waits.sort_by_key(|wait| Reverse(wait.lasted));
    waits.truncate(Stall::MAX_IN_REPORT);
    waits
}
