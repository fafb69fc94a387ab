//! How the state is laid out, and how its format rises.

use std::sync::Arc;

use ballast_map::Format;
use ballast_wire::frame::{self, Encoded};
use serde::{Deserialize, Serialize};

use super::State;

/// What format 9 added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    pub(super) pedigree: super::members::revocation::Pedigree,
    pub(super) doubted: super::access::takers::Doubted,
    pub(super) unmarked: super::access::unheard::Unmarked,
    pub lost_names: super::access::bars::LostNames,
    pub(super) evicted: super::access::handover::Evicted,
    /// The volumes whose sources have written and then closed, each with its `uses` then.
    pub(super) closed_sources: std::collections::BTreeMap<ballast_map::VolumeId, u64>,
    pub(super) readers: super::access::readers::Readers,
    pub unvouched: Option<super::Takeover>,
    pub originals: super::volumes::originals::Originals,
    pub salvage: super::recovery::salvage::Salvage,
    pub(super) replaced: super::access::replaced::Replaced,
}

impl State {
    /// The one way in which the format rises, by an order or in a restore.
    pub(super) fn raise_format(&mut self, format: Format) {
        let had_format_10 = self.has_format_10();
        self.change_settings(|settings| settings.format = settings.format.max(format));
        if self.has_format_10() && !had_format_10 {
            self.enter_format_10();
        }
    }
}

impl Encoded for State {
    fn write(&self, format: Format, out: &mut Vec<u8>) {
        frame::serialize(&(self, &self.tail, &self.map.cautions), out);
        self.write_ten(format, out);
    }

    fn read(format: Format, bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut state, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        ((state.tail, Arc::make_mut(&mut state.map).cautions), rest) =
            postcard::take_from_bytes(rest)?;
        rest = state.read_ten(format, rest)?;
        Ok((state, rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Encoded for Tail {}

    #[derive(Serialize, Deserialize)]
    struct MapTail(ballast_map::Cautions);

    impl Encoded for MapTail {}

    #[test]
    fn the_map_s_cautions_are_pinned() {
        crate::pinned::pin_record::<MapTail>("map-tail");
    }

    #[test]
    fn the_tail_is_pinned() {
        crate::pinned::pin_record::<Tail>("state-tail");
    }
}
