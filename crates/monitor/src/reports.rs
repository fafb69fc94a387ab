//! The last word of each group's primary. The sequencer hears it, and passes on what has changed.

use std::collections::BTreeSet;

use ballast_map::{ByGroup, Epoch, Group, GroupId, Members};

use crate::state::State;

/// It counts until the monitors plan another interval, since those of leaves go unreported.
#[derive(Clone, Default, PartialEq)]
pub struct Heard {
    pub interval: Epoch,
    pub active: bool,
    pub copying: Members,
    pub needs_mending: bool,
}

#[derive(Default)]
pub struct Reports {
    heard: ByGroup<Heard>,
    changed: BTreeSet<GroupId>,
    once_active: BTreeSet<GroupId>,
}

impl Reports {
    pub fn hear(&mut self, id: GroupId, heard: Heard) {
        if std::mem::replace(self.place_of(id), heard.clone()) != heard {
            self.changed.insert(id);
        }
    }

    pub fn take_changes(&mut self) -> Vec<(GroupId, Heard)> {
        let changed = std::mem::take(&mut self.changed).into_iter();
        changed.map(|id| (id, self.heard[id.0 as usize].clone())).collect()
    }

    /// Keeps a copy up to date with [`Reports::take_changes`] of the original.
    pub fn follow(&mut self, changes: Vec<(GroupId, Heard)>) {
        self.once_active.extend(changes.iter().filter(|(_, it)| it.active).map(|(id, _)| *id));
        changes.into_iter().for_each(|(id, heard)| *self.place_of(id) = heard);
    }

    fn place_of(&mut self, id: GroupId) -> &mut Heard {
        let (heard, index) = (self.heard.of_mut(id.pool()), id.number() as usize);
        heard.resize(heard.len().max(index + 1), Heard::default());
        &mut heard[index]
    }

    pub fn heard_of(&self, id: GroupId, group: &Group) -> Option<&Heard> {
        self.heard.get(id).filter(|heard| heard.interval >= group.planned_interval())
    }

    /// Whether a live primary has said nothing of some group in its present interval.
    pub fn has_unreported(&self, state: &State) -> bool {
        let mut groups = state.map.all_groups();
        groups.any(|(id, it)| self.heard_of(id, it).is_none() && state.map.is_alive(it.primary()))
    }

    /// The interval in which the group last said that it was active, or zero if that no longer counts.
    pub fn active_in(&self, id: GroupId, group: &Group) -> Epoch {
        self.heard_of(id, group).filter(|heard| heard.active).map_or(Epoch(0), |it| it.interval)
    }

    /// Whether a copy has ever been told that the group was active.
    pub fn has_been_active(&self, id: GroupId) -> bool {
        self.once_active.contains(&id)
    }

    pub fn is_active(&self, id: GroupId, group: &Group) -> bool {
        self.heard_of(id, group).is_some_and(|heard| heard.active)
    }
}
