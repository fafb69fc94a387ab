//! Findings about room. They go by what tenants can still write, and not by how full the disks look.

use ballast_monitor::admin::{LossOutcome, Pool, Space, Status};

use super::{Finding, finding, notice, urgent};
use crate::units::show_size;

/// Of what tenants can store in all.
const NEARLY_FULL_PERCENT: u64 = 85;

pub(super) const CLUSTER: &str = "The cluster";

type Check = fn(&str, &Space) -> Option<Finding>;
const FOR_EACH_POOL: [(&str, Check); 2] = [("full", full), ("nearly_full", nearly_full)];

pub(super) fn is_for_each_pool(kind: &str) -> bool {
    FOR_EACH_POOL.iter().any(|(it, _)| *it == kind)
}

pub(super) fn of_pool(pool: &Pool) -> impl Iterator<Item = Finding> {
    FOR_EACH_POOL.into_iter().filter_map(|(kind, check)| {
        Some(Finding { kind: kind.into(), ..check(&format!("Pool {}", pool.name), &pool.space)? })
    })
}

pub(super) fn full(subject: &str, space: &Space) -> Option<Finding> {
    let node = space.first_to_fill.as_ref().filter(|_| space.writable_bytes == 0)?;
    Some(urgent(
        format!("{subject} is full: {node} has no room left for tenants."),
        "Writes that need new space there get ENOSPC, which pauses a VM or gives it an I/O error. \
         Reads and trims go on, and so do overwrites of what no snapshot holds.",
        remedy(space),
    ))
}

pub(super) fn nearly_full(subject: &str, space: &Space) -> Option<Finding> {
    let (percent, left) = (space.percent_full(), space.writable_bytes);
    let node =
        space.first_to_fill.as_ref().filter(|_| left > 0 && percent >= NEARLY_FULL_PERCENT)?;
    Some(finding(
        format!("{subject} is {percent}% full: tenants can write {} more.", show_size(left)),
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
