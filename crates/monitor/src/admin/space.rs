//! What tenants can still write. Every command, alert and driver that speaks of room uses this.
//!
//! New data falls evenly on the groups, so a pool is full when its first disk is, however much
//! room the others have.

use ballast_cast::Cast;
use ballast_map::{COPIES, FailureDomain, SEGMENT_SIZE};
use ballast_wire::control::HELD_BACK;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{NodeStatus, schema};

/// The cluster's room as tenants see it: every figure counts one copy of three.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Space {
    /// What volumes and snapshots take.
    pub stored_bytes: u64,
    /// How much more can be written before some write gets ENOSPC.
    pub writable_bytes: u64,
    /// Kept from tenants, for repair and for the second copies that two deaths would call for.
    pub kept_bytes: u64,
    /// Free, but of no use, since another disk will be full first.
    pub stranded_bytes: u64,
    /// The node whose disk will be full first, or is.
    pub first_to_fill: Option<String>,
    /// The worst loss of a host, and of a rack if racks are the failure domains.
    pub losses: Vec<Loss>,
}

/// Whether the rest of the cluster could hold three copies without one host or rack.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    /// Which of the two it is.
    #[schema(value_type = schema::FailureDomain)]
    pub of: FailureDomain,
    /// Its name.
    pub name: String,
    /// What would become of its copies.
    pub outcome: LossOutcome,
}

/// What would become of the copies on a host or rack that was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LossOutcome {
    /// They would be rebuilt elsewhere.
    Fits,
    /// Fewer than three failure domains would be left, so its groups would stay on two copies.
    TooFewDomains,
    /// The other disks are too full.
    NoRoom,
}

impl Loss {
    /// `host` or `rack`.
    pub fn scope(&self) -> &'static str {
        match self.of {
            FailureDomain::Host => "host",
            FailureDomain::Rack => "rack",
        }
    }
}

/// One node's part in the sum.
#[derive(Clone, Copy)]
struct Disk<'a> {
    name: &'a str,
    capacity: u64,
    used: u64,
    homes: u64,
    acting: u64,
}

/// The bytes of a disk that tenants may fill, as the node works it out. Copies that are `away` from
/// their homes come out of the reserve.
pub(crate) fn tenants_limit(capacity: u64, reserve_percent: u8, away: u64) -> u64 {
    let segments = capacity / SEGMENT_SIZE;
    let reserve = (segments * u64::from(reserve_percent) / 100).saturating_sub(away / SEGMENT_SIZE);
    segments.saturating_sub(reserve.max(segments / u64::from(HELD_BACK))) * SEGMENT_SIZE
}

fn scaled(bytes: u64, times: u64, over: u64) -> u64 {
    (u128::from(bytes) * u128::from(times) / u128::from(over.max(1))).clamped()
}

impl Space {
    /// All but the losses, which take the placement to work out.
    pub(crate) fn of<'a>(
        nodes: impl Iterator<Item = &'a NodeStatus>,
        used: impl Fn(&NodeStatus) -> u64,
        groups: usize,
        reserve_percent: u8,
    ) -> Self {
        let disks = nodes.map(|node| Disk {
            name: &node.name,
            capacity: node.capacity_bytes,
            used: used(node),
            homes: node.homes.into(),
            acting: node.acting.into(),
        });
        Self::of_disks(&disks.collect::<Vec<_>>(), groups as u64, reserve_percent)
    }

    fn of_disks(disks: &[Disk], groups: u64, reserve_percent: u8) -> Self {
        // A disk that is out of most of its groups says little about their present size.
        let current = || disks.iter().filter(|disk| 2 * disk.acting > disk.homes);
        let (used, copies) =
            (current().map(|it| it.used).sum(), current().map(|it| it.acting).sum());
        let size_of = |groups| scaled(used, groups, copies);
        let limit = |disk: &Disk| {
            let away = size_of(disk.acting.saturating_sub(disk.homes));
            tenants_limit(disk.capacity, reserve_percent, away)
        };
        let free = |disk: &Disk| {
            let once_caught_up = if disk.acting < disk.homes { size_of(disk.homes) } else { 0 };
            limit(disk).saturating_sub(disk.used.max(once_caught_up))
        };
        let homes = || disks.iter().filter(|disk| disk.homes > 0);
        let first = homes().map(|disk| (scaled(free(disk), groups, disk.homes), disk.name)).min();
        let writable_bytes = first.map_or(0, |(bytes, _)| bytes);
        let one_copy = |bytes: u64| bytes / COPIES as u64;
        Self {
            stored_bytes: size_of(groups),
            writable_bytes,
            kept_bytes: one_copy(homes().map(|disk| disk.capacity - limit(disk)).sum()),
            stranded_bytes: one_copy(homes().map(free).sum()).saturating_sub(writable_bytes),
            first_to_fill: first.map(|(_, name)| name.to_owned()),
            losses: Vec::new(),
        }
    }

    /// How much tenants could store in all.
    pub fn usable_bytes(&self) -> u64 {
        self.stored_bytes.saturating_add(self.writable_bytes)
    }

    /// How much of that they have stored.
    pub fn percent_full(&self) -> u64 {
        scaled(self.stored_bytes, 100, self.usable_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    fn disk(name: &str, capacity: u64, used: u64, homes: u64) -> Disk<'_> {
        Disk { name, capacity: capacity * GIB, used: used * GIB, homes, acting: homes }
    }

    #[test]
    fn three_unequal_hosts_hold_what_the_smallest_does() {
        let disks = [disk("a", 128, 1, 64), disk("small", 32, 1, 64), disk("c", 128, 1, 64)];
        let space = Space::of_disks(&disks, 64, 0);
        assert_eq!((space.stored_bytes, space.writable_bytes), (GIB, 30 * GIB));
        assert_eq!((space.kept_bytes, space.stranded_bytes), (3 * GIB, 62 * GIB));
        assert_eq!(space.first_to_fill.as_deref(), Some("small"));
    }

    #[test]
    fn the_reserve_is_not_writable() {
        let space = Space::of_disks(&[disk("n", 100, 73, 48); 4], 64, 27);
        assert_eq!((space.writable_bytes, space.percent_full()), (0, 100));
    }

    #[test]
    fn a_disk_that_is_away_counts_as_it_will_be_and_one_that_was_replaced_not_at_all() {
        let away = Disk { acting: 0, ..disk("away", 32, 1, 64) };
        let replaced = disk("replaced", 128, 100, 0);
        let disks = [disk("a", 128, 21, 64), disk("b", 128, 21, 64), away, replaced];
        let space = Space::of_disks(&disks, 64, 0);
        assert_eq!((space.stored_bytes, space.writable_bytes), (21 * GIB, 10 * GIB));
    }
}
