//! Watches each flattened clone until it can do without its parent. See `state/recopy.rs`.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, VolumeId};

use super::groups::Groups;
use super::lost::Lost;
use crate::state::{Command, LayerCommand, State};

/// For each such clone, the groups that have yet to be seen with three sound members.
#[derive(Default)]
pub struct Copies(BTreeMap<VolumeId, (u8, BTreeSet<GroupId>)>);

impl Copies {
    pub fn decide(
        &mut self,
        state: &State,
        groups: &Groups,
        lost: &Lost,
        commands: &mut Vec<Command>,
    ) {
        let bits = state.map.group_bits();
        self.0.retain(|clone, (then, _)| {
            *then == bits && state.tail.copies.unconfirmed.contains(clone)
        });
        for &clone in &state.tail.copies.unconfirmed {
            let (_, left) = self.0.entry(clone).or_insert_with(|| (bits, groups_of(state, clone)));
            left.retain(|id| !groups.has_three_sound_copies(state, *id));
            if lost.in_bottom_layers.contains(&clone) {
                commands.push(Command::Layers(LayerCommand::CopyAgain(clone)));
            } else if left.is_empty() {
                commands.push(Command::Layers(LayerCommand::ConfirmCopy(clone)));
            }
        }
    }
}

fn groups_of(state: &State, clone: VolumeId) -> BTreeSet<GroupId> {
    let (trees, map) = (&state.forest.trees, &state.map);
    let size = trees[&clone].parent.map_or(0, |it| trees[&it.volume].snapshots[&it.snapshot].size);
    match size.div_ceil(CHUNK_SIZE) {
        chunks if chunks > map.groups.len() as u64 => map.all_groups().map(|(id, _)| id).collect(),
        chunks => {
            (0..chunks).map(|at| map.group_of(ChunkKey::at(clone, at * CHUNK_SIZE))).collect()
        }
    }
}
