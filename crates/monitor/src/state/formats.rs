//! What format 9 adds to the state, and the step into it.
//!
//! Monitors of release 0.3 apply the same log until that step, so in format 8 every entry must lead
//! to just the state that they make of it. `format8_logs` holds this program to that.

use std::sync::Arc;

use ballast_map::Format;
use ballast_wire::frame::{self, Encoded};
use serde::{Deserialize, Serialize};

use super::State;

/// What only format 9 stores. It keeps its default in format 8, where a snapshot would lose it.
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
    /// Whether the rules of format 9 hold.
    pub fn has_format_9(&self) -> bool {
        self.map.settings.format >= Format::NINE
    }

    /// The one way in which the format rises, by an order or in a restore.
    pub(super) fn raise_format(&mut self, format: Format) {
        let (had_format_9, had_format_10) = (self.has_format_9(), self.has_format_10());
        self.change_settings(|settings| settings.format = settings.format.max(format));
        if self.has_format_9() && !had_format_9 {
            self.enter_format_9();
        }
        if self.has_format_10() && !had_format_10 {
            self.enter_format_10();
        }
    }

    /// Brings what format 8 has left into line with the new rules.
    fn enter_format_9(&mut self) {
        self.presume_fences();
        self.doubt_taken_volumes();
        self.review_held_volumes();
        for volume in Vec::from_iter(self.forest.trees.keys().copied()) {
            self.note_if_headless(volume);
        }
        self.step.nodes.extend(self.nodes.keys());
    }
}

impl Encoded for State {
    fn write(&self, format: Format, out: &mut Vec<u8>) {
        frame::serialize(self, out);
        if format >= Format::NINE {
            frame::serialize(&(&self.tail, &self.map.cautions), out);
        }
        self.write_ten(format, out);
    }

    fn read(format: Format, bytes: &[u8]) -> postcard::Result<(Self, &[u8])> {
        let (mut state, mut rest): (Self, _) = postcard::take_from_bytes(bytes)?;
        if format >= Format::NINE {
            ((state.tail, Arc::make_mut(&mut state.map).cautions), rest) =
                postcard::take_from_bytes(rest)?;
        }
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
