//! Watches each flattened clone until it can do without its parent. See `state/originals.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, Time, VolumeId};
use ballast_wire::control::ToNode;
use ballast_wire::layers::Original;

use super::World;
use super::groups::Groups;
use super::lost::Lost;
use super::progress::Progress;
use crate::state::{Command, LayerCommand, State};

const ASK_AGAIN: Duration = Duration::from_secs(1);
const MAX_QUESTIONS: usize = 1024;

#[derive(Default)]
pub struct Originals {
    /// For each such clone, the groups that have yet to be seen with all their copies.
    unconfirmed: BTreeMap<VolumeId, BTreeSet<GroupId>>,
    /// For each clone whose deleted parent holds a rebuild up, the round of scrubbing that is to verify it.
    in_the_way: BTreeMap<VolumeId, u64>,
    group_bits: u8,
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
        let (kept, bits) = (&state.tail.originals, state.map.group_bits());
        let has_split = std::mem::replace(&mut self.group_bits, bits) != bits;
        self.unconfirmed.retain(|clone, _| !has_split && kept.are_kept_for(*clone));
        for clone in kept.clones() {
            let left = self.unconfirmed.entry(clone).or_insert_with(|| groups_of(state, clone));
            left.retain(|id| !groups.has_every_copy(state, *id));
            if left.is_empty() && !has_lost_a_block(lost, clone) {
                commands.push(Command::Layers(LayerCommand::ReleaseOriginal(clone)));
            }
        }
    }

    /// A parent that waits for a rebuild may take that very rebuild's room. It then goes once a scrub has
    /// found the clone sound on the copies that it has.
    pub fn make_room(
        &mut self,
        state: &State,
        progress: &Progress,
        groups: &Groups,
        lost: &Lost,
    ) -> Vec<Command> {
        let next = state.map.settings.scrub_round + 1;
        let round_for = |clone| (clone, self.in_the_way.get(&clone).copied().unwrap_or(next));
        self.in_the_way = state.clones_with_deleted_originals().map(round_for).collect();
        let scrub = (!self.in_the_way.is_empty()).then(|| progress.scrub(state));
        let Some(scrub) = scrub.filter(|it| it.nodes_left == 0) else { return Vec::new() };
        // The counts come with the end of a scrub, and the groups' reports may come later.
        let is_sound = |clone| {
            scrub.corrupt <= scrub.repaired
                && !has_lost_a_block(lost, clone)
                && groups_of(state, clone).iter().all(|id| groups.has_sound_members(state, *id))
        };
        let sound = self.in_the_way.iter().filter(|(it, round)| **round < next && is_sound(**it));
        let releases = sound.map(|(clone, _)| LayerCommand::ReleaseOriginal(*clone));
        let is_scrub_due = self.in_the_way.values().any(|round| *round == next);
        releases
            .chain(is_scrub_due.then_some(LayerCommand::Scrub(next)))
            .map(Command::Layers)
            .collect()
    }

    pub fn warning(state: &State) -> Option<String> {
        let mut clones = state.clones_with_deleted_originals();
        let name = &clones.find_map(|it| state.catalogue.get(it))?.name;
        Some(format!(
            "the deleted parent of {name} takes room that a rebuild needs. It is freed once a scrub \
             has left nothing to repair, or the nodes that are down are back or declared lost"
        ))
    }
}

fn has_lost_a_block(lost: &Lost, clone: VolumeId) -> bool {
    lost.reported.keys().any(|key| key.volume == clone)
}

/// Those that the copy has gone to, or all if it is large.
fn groups_of(state: &State, clone: VolumeId) -> BTreeSet<GroupId> {
    let (map, size) = (&state.map, state.originals_of(clone).next().map_or(0, |(.., size)| size));
    let chunks = size.div_ceil(CHUNK_SIZE);
    if chunks > map.groups.len() as u64 {
        return map.all_groups().map(|(id, _)| id).collect();
    }
    (0..chunks).map(|at| map.group_of(ChunkKey::at(clone, at * CHUNK_SIZE))).collect()
}
