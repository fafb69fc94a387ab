//! What format 10 adds to the state, and the step into it.
//!
//! Monitors of release 0.4 apply the same log until that step, so in format 9 every entry must lead
//! to just the state that they make of it.

use std::sync::Arc;

use ballast_map::{Format, MapTen};
use ballast_wire::frame;
use serde::{Deserialize, Serialize};

use super::State;

/// One named part for each subject. It keeps its default in format 9, which has no place for it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ten {
    pub(super) backups: super::volumes::backups::Backups,
    pub(super) pools: super::placement::pools::Pools,
    pub(super) pauses: super::volumes::together::Pauses,
    /// For how long leaders have seen each node away, so that the next need not begin again.
    pub away_for: std::collections::BTreeMap<ballast_map::NodeId, std::time::Duration>,
}

impl State {
    /// Whether the rules of format 10 hold.
    pub fn has_format_10(&self) -> bool {
        self.map.has_format_10()
    }

    /// Brings what format 9 has left into line with the new rules, at `upgrade finish` or in a restore.
    pub(super) fn enter_format_10(&mut self) {}

    pub(super) fn write_ten(&self, format: Format, out: &mut Vec<u8>) {
        let parts = (&self.ten, &self.map.ten, &self.map.groups.named, &self.doubts.named);
        if format >= Format::TEN {
            return frame::serialize(&parts, out);
        }
        let nothing = (Ten::default(), MapTen::default(), [(); 0].as_slice(), [(); 0].as_slice());
        assert!(
            postcard::to_stdvec(&parts) == postcard::to_stdvec(&nothing),
            "format {format} cannot store {parts:?}"
        );
    }

    pub(super) fn read_ten<'a>(
        &mut self,
        format: Format,
        mut bytes: &'a [u8],
    ) -> postcard::Result<&'a [u8]> {
        if format >= Format::TEN {
            let map = Arc::make_mut(&mut self.map);
            ((self.ten, map.ten, map.groups.named, self.doubts.named), bytes) =
                postcard::take_from_bytes(bytes)?;
            map.follow_named_pools();
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Named<T> = std::collections::BTreeMap<ballast_map::PoolId, Vec<T>>;

    #[derive(Serialize, Deserialize)]
    struct Parts {
        state: Ten,
        map: MapTen,
        groups: Named<ballast_map::Group>,
        doubts: Named<crate::state::Doubts>,
    }

    impl frame::Encoded for Parts {}

    #[test]
    fn what_format_10_adds_is_pinned() {
        crate::pinned::pin_record::<Parts>("ten");
    }
}
