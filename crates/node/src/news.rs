//! What the monitor has yet to be told.

use std::collections::BTreeMap;

use ballast_map::Time;
use ballast_wire::control::{GroupStatus, Promotion};
use ballast_wire::layers::GroupCount;
use ballast_wire::{Allowance, Complaints};

/// What the monitor is to be told, as soon as the allowance lets it be.
#[derive(Default)]
pub(crate) struct News {
    /// A block has just been given up, which `status` must say by the time that a guest gets EIO.
    pub has_lost_block: bool,
    pub statuses: Vec<GroupStatus>,
    pub promotions: Vec<Promotion>,
    pub complaints: Complaints,
    pub allowance: Allowance,
    /// Answers to the monitor's censuses, by token and group bits. They need no allowance.
    pub censuses: BTreeMap<(u64, u8), Vec<GroupCount>>,
}

impl News {
    pub fn is_empty(&self) -> bool {
        self.statuses.is_empty() && self.promotions.is_empty() && self.complaints.is_empty()
    }

    pub fn due(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.allowance.next_turn() }
    }
}
