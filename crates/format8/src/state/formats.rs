//! What format 9 adds to the state, and the step into it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::State;
use crate::map::Format;
use crate::wire::frame;
use crate::wire::frame::Encoded;

/// What only format 9 stores. It keeps its default in format 8, where a snapshot would lose it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    pub(super) pedigree: super::members::revocation::Pedigree,
    pub(super) doubted: super::access::takers::Doubted,
    pub(super) unmarked: super::access::unheard::Unmarked,
    pub lost_names: super::access::bars::LostNames,
    pub(super) evicted: super::access::handover::Evicted,
    /// The volumes whose sources have written and then closed, each with its `uses` then.
    pub(super) closed_sources: std::collections::BTreeMap<crate::map::VolumeId, u64>,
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
        let had_format_9 = self.has_format_9();
        self.change_settings(|settings| settings.format = settings.format.max(format));
        if self.has_format_9() && !had_format_9 {
            self.enter_format_9();
        }
    }

    /// For a backup, whose epoch a restore compares with what the nodes have heard.
    pub fn raise_in_place(&mut self) {
        self.step = super::Step { epoch: self.map.epoch, ..super::Step::default() };
        self.raise_format(Format::NINE);
        Arc::make_mut(&mut self.map).settings.format = Format(8);
    }

    /// A key under which an order is new.
    pub fn fresh_key(&self, unix_ms: u64) -> crate::admin::Key {
        crate::admin::Key::dated(unix_ms.max(self.answers.horizon_ms + 1), self.entries)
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
    }
}
