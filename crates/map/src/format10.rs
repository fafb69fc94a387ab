//! What format 10 adds to the map.

use serde::{Deserialize, Serialize};

use crate::{Format, Map};

/// One named part for each subject. It keeps its default in format 9, which has no place for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapTen {
    pub(crate) pools: crate::Pools,
    /// See [`Map::deleted_since`].
    pub(crate) last_deleted: std::collections::VecDeque<crate::VolumeId>,
}

impl Map {
    /// Whether `upgrade finish` has put format 10 in use, so that no daemon of release 0.4 is left.
    pub fn has_format_10(&self) -> bool {
        self.settings.format >= Format::TEN
    }
}
