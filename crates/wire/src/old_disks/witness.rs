//! Whose word settles a group's log.

use ballast_map::{Epoch, NodeId, NodeState};

use crate::replica::Report;
use crate::{CopyState, Position};

/// Whether a copy is a witness from its node's start, given the `last` position in its log.
///
/// An entry comes only after all that its primary held. So a log with one from the epoch in which the
/// disk was last in doubt, or later, has every write from before that, and has lost none since.
pub fn is_witness(state: CopyState, last: Position, unbroken_since: Epoch) -> bool {
    state == CopyState::Complete && last.interval >= unbroken_since
}

/// Whether one of `reports` must hold every acknowledged write, given the nodes yet to report.
///
/// Any number of unproved disks may all be old, so only an operator can end the wait for the rest.
pub fn suffices(reports: &[(NodeId, Report)], absent: &[NodeState]) -> bool {
    reports.iter().any(|(_, report)| report.witness && report.rotten.is_empty())
        || absent.iter().all(|state| *state == NodeState::Lost)
}
