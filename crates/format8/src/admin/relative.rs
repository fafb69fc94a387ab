//! Orders that say how a volume is to change, and not what it is to become.
//!
//! The state works out the result as it applies each, so two that are given at once both count.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::VolumeOrder;
use crate::wire::control::Limits;
use crate::wire::share::Weight;

/// Some of a volume's limits. Those that are left out stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SomeLimits {
    /// Zero lifts the limit.
    pub operations_per_second: Option<u64>,
    /// Zero lifts the limit.
    pub bytes_per_second: Option<u64>,
    /// How much unused allowance may be saved up. A volume's first limits get one second.
    pub burst: Option<Duration>,
    /// Its share of a busy disk, against 100.
    pub weight: Option<u16>,
}

impl VolumeOrder {
    /// What a relative order comes to for a volume of this size, with these limits.
    pub fn made_absolute(&self, size: u64, limits: Limits) -> Option<Self> {
        match self {
            Self::Grow(more) => Some(Self::Resize(size.saturating_add(*more))),
            Self::ChangeLimits(some) => Some(Self::Limit(some.applied_to(limits))),
            _ => None,
        }
    }
}

impl SomeLimits {
    fn applied_to(self, present: Limits) -> Limits {
        let Limits { operations_per_second, bytes_per_second, burst, weight } = present;
        let burst = if present == Limits::default() { Duration::from_secs(1) } else { burst };
        Limits {
            operations_per_second: self.operations_per_second.unwrap_or(operations_per_second),
            bytes_per_second: self.bytes_per_second.unwrap_or(bytes_per_second),
            burst: self.burst.unwrap_or(burst),
            weight: self.weight.map_or(weight, Weight),
        }
    }
}
