//! What the monitors make of a disk when its node starts.

use crate::map::{DiskId, Incarnation, Lineage};
use crate::wire::Mark;
use crate::wire::control::{Boot, DiskAge};

/// What the monitors knew of a node's disk before it started again.
#[derive(Clone, Copy)]
pub struct LastSeen {
    /// Which disk it had.
    pub disk: DiskId,
    /// The highest mark that they have saved.
    pub mark: Mark,
    /// That of its last boot.
    pub lineage: Option<Lineage>,
    /// The life that this boot ends.
    pub incarnation: Incarnation,
}

/// What a boot showed of a node's disk, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Continuity {
    /// It has forgotten nothing since the node's last boot.
    Proved,
    /// Nothing shows that it has gone back, and nothing shows that it has not.
    Unproved,
    /// It has gone back, is damaged, or is a new one.
    Stale,
}

/// Returns what the node is told of its disk, and what its groups make of that.
pub fn judge(last: LastSeen, boot: &Boot) -> (DiskAge, Continuity) {
    let is_current = boot.disk == last.disk && boot.mark >= last.mark && !boot.behind_marker;
    if !is_current || boot.damaged {
        let is_blank = boot.mark.incarnation == Incarnation(0);
        return (if is_blank { DiskAge::Blank } else { DiskAge::Old }, Continuity::Stale);
    }
    let is_vouched_for = last.lineage == Some(boot.lineage);
    let is_as_it_was_left = boot.was_clean && boot.mark.incarnation == last.incarnation;
    let is_proved = is_vouched_for || is_as_it_was_left;
    (DiskAge::Current, if is_proved { Continuity::Proved } else { Continuity::Unproved })
}
