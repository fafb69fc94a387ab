//! Findings about room. They go by what tenants can still write, and not by how full the disks look.

use ballast_monitor::admin::{LossOutcome, Space, Status};

use super::{Finding, finding, notice, urgent};
use crate::units::show_size;

/// Of what tenants can store in all.
const NEARLY_FULL_PERCENT: u64 = 85;

pub(super) fn full(Status { space, .. }: &Status) -> Option<Finding> {
    let node = space.first_to_fill.as_ref().filter(|_| space.writable_bytes == 0)?;
    Some(urgent(
        format!("The cluster is full: {node} has no room left for tenants."),
        "Writes that need new space there get ENOSPC, which pauses a VM or gives it an I/O error. \
         Reads and trims go on, and so do overwrites of what no snapshot holds.",
        remedy(space),
    ))
}

pub(super) fn nearly_full(Status { space, .. }: &Status) -> Option<Finding> {
    let (percent, left) = (space.percent_full(), space.writable_bytes);
    let node =
        space.first_to_fill.as_ref().filter(|_| left > 0 && percent >= NEARLY_FULL_PERCENT)?;
    Some(finding(
        format!("The cluster is {percent}% full: tenants can write {} more.", show_size(left)),
        format!(
            "After that {node} has no room for them, and writes that need new space get ENOSPC."
        ),
        remedy(space),
    ))
}

pub(super) fn no_room_for_loss(Status { space, .. }: &Status) -> Option<Finding> {
    let loss = space.losses.iter().find(|loss| loss.outcome == LossOutcome::NoRoom)?;
    Some(notice(
        format!("The loss of {} {} would not fit on the other disks.", loss.scope(), loss.name),
        "Its groups would stay on two copies until it came back or was replaced.",
        remedy(space),
    ))
}

fn remedy(space: &Space) -> String {
    let usual = "Add nodes, or trim or delete volumes and snapshots.";
    if space.stranded_bytes <= space.usable_bytes() / 4 {
        return usual.into();
    }
    format!(
        "{usual} Other disks have room for {} that cannot be used, so add to the smallest failure \
         domain, or `ballast node reweight` the fullest node.",
        show_size(space.stranded_bytes)
    )
}
