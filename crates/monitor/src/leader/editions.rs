//! The largest news of the map, and which nodes can pass it on.
//!
//! Every process needs the whole map in a cold start, and both it and their number grow with the
//! cluster. So each node that has received an [`Edition`] serves a few others, and the leader itself
//! sends one only while no such node is free.

use std::collections::VecDeque;
use std::sync::Arc;

use ballast_map::{Delta, Epoch, Map, NodeId, Time};
use ballast_wire::{Digest, Edition, MapMessage, Referral};

use super::World;
use crate::history::weight;

const MAX_KEPT: usize = 4;

/// Tells one edition from another.
#[derive(Clone, Copy, PartialEq)]
pub struct EditionId {
    pub epoch: Epoch,
    is_whole: bool,
}

pub struct Fingerprint {
    pub title: EditionId,
    pub edition: Edition,
    /// In groups' worth of bytes.
    pub size: usize,
    digest: Digest,
    last_used: Time,
    /// Once for each copy that a node may yet be asked for, with when it said that it had it.
    holders: Vec<(NodeId, Time)>,
}

#[derive(Default)]
pub struct Editions(VecDeque<Fingerprint>);

pub fn size_of_whole(map: &Map) -> usize {
    map.groups.len() + map.nodes.len()
}

impl Editions {
    /// An earlier map will do for as long as the deltas since are kept.
    pub fn whole(&mut self, world: &World) -> &mut Fingerprint {
        let map = &world.state.map;
        let will_do = |it: &EditionId| it.is_whole && world.history.after(it.epoch).is_some();
        let title = self.0.iter().map(|print| print.title).rfind(will_do);
        let title = title.unwrap_or(EditionId { epoch: map.epoch, is_whole: true });
        self.print(world.now, title, size_of_whole(map), MapMessage::Whole(map.clone()))
    }

    pub fn delta(&mut self, now: Time, delta: &Arc<Delta>) -> &mut Fingerprint {
        let title = EditionId { epoch: delta.epoch, is_whole: false };
        self.print(now, title, weight(delta), MapMessage::Delta(delta.clone()))
    }

    fn print(
        &mut self,
        now: Time,
        title: EditionId,
        size: usize,
        news: MapMessage,
    ) -> &mut Fingerprint {
        if self.find(title).is_none() {
            if self.0.len() == MAX_KEPT {
                self.0.pop_front();
            }
            let (edition, holders) = (Edition::of(&news), Vec::new());
            let digest = edition.digest();
            self.0.push_back(Fingerprint { title, edition, size, digest, last_used: now, holders });
        }
        let print = self.find(title).expect("it has been printed");
        print.last_used = now;
        print
    }

    pub fn add_holder(&mut self, now: Time, title: EditionId, node: NodeId) {
        if let Some(print) = self.find(title) {
            print.holders.extend([(node, now); Edition::COPIES_EACH]);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|print| now - print.last_used < Edition::KEPT_FOR);
    }

    fn find(&mut self, title: EditionId) -> Option<&mut Fingerprint> {
        self.0.iter_mut().find(|print| print.title == title)
    }
}

impl Fingerprint {
    /// To the holder that was heard from last, which is the likeliest to be alive and quick.
    pub fn refer(&mut self, world: &World) -> Option<Referral> {
        let (holder, since) = self.holders.pop()?;
        let address = world.state.map.nodes.get(&holder)?.address;
        let is_kept = world.now - since < Edition::KEPT_FOR / 2;
        is_kept.then_some(Referral { digest: self.digest, holder, address })
    }
}
