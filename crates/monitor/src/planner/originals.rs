//! Watches each flattened clone until it can do without its parent. See `state/originals.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, Time, VolumeId};
use ballast_wire::control::ToNode;
use ballast_wire::layers::Original;

use super::World;
use super::groups::Groups;
use super::lost::Lost;
use crate::state::{Command, LayerCommand, State};

const ASK_AGAIN: Duration = Duration::from_secs(1);
const MAX_QUESTIONS: usize = 1024;

#[derive(Default)]
pub struct Originals {
    /// For each such clone, the groups that have yet to be seen with all their copies.
    unconfirmed: BTreeMap<VolumeId, BTreeSet<GroupId>>,
    group_bits: ballast_map::GroupBits,
    next_questions: Time,
}

impl Originals {
    /// Has the originals of their lost blocks sent to them.
    pub fn ask(&mut self, world: &mut World, lost: &Lost) {
        if world.now < self.next_questions {
            return;
        }
        self.next_questions = world.now + ASK_AGAIN;
        let (state, map) = (world.state, &world.state.map);
        let blocks = lost.reported.iter().flat_map(|(key, all)| all.iter().map(|it| (*key, *it)));
        let originals = blocks.flat_map(|(lost, block)| {
            state.originals_of(lost.volume).map(move |(ancestor, layers, _)| Original {
                lost,
                block,
                ancestor,
                layers: layers.clone(),
            })
        });
        for original in originals.take(MAX_QUESTIONS) {
            let id = map.group_of(ChunkKey::new(original.ancestor, original.lost.index));
            world.tell_node(map.groups[id.0 as usize].primary(), ToNode::SendOriginal(original));
        }
    }

    pub fn decide(
        &mut self,
        state: &State,
        groups: &Groups,
        lost: &Lost,
        commands: &mut Vec<Command>,
    ) {
        let (kept, bits) = (&state.tail.originals, state.map.all_group_bits());
        let has_split = std::mem::replace(&mut self.group_bits, bits) != bits;
        self.unconfirmed.retain(|clone, _| !has_split && kept.are_kept_for(*clone));
        for clone in kept.clones() {
            let left = self.unconfirmed.entry(clone).or_insert_with(|| groups_of(state, clone));
            left.retain(|id| !groups.has_every_copy(state, *id));
            if left.is_empty() && lost.reported.keys().all(|key| key.volume != clone) {
                commands.push(Command::Layers(LayerCommand::ReleaseOriginal(clone)));
            }
        }
    }

    /// For when a rebuild lacks room.
    pub fn warning(state: &State) -> Option<String> {
        let mut clones = state.clones_with_deleted_originals();
        let name = &clones.find_map(|it| state.catalogue.get(it))?.name;
        Some(format!(
            "the deleted parent of {name} still takes room, since {name} lacks a copy. It is freed \
             once the nodes that are down are back, rebuilt or declared lost"
        ))
    }
}

/// Those that the copy has gone to, or all if it is large.
fn groups_of(state: &State, clone: VolumeId) -> BTreeSet<GroupId> {
    let (map, size) = (&state.map, state.originals_of(clone).next().map_or(0, |(.., size)| size));
    let chunks = size.div_ceil(CHUNK_SIZE);
    if chunks > map.groups.of(clone.pool()).len() as u64 {
        return map.groups_in(clone.pool()).map(|(id, _)| id).collect();
    }
    (0..chunks).map(|at| map.group_of(ChunkKey::at(clone, at * CHUNK_SIZE))).collect()
}
