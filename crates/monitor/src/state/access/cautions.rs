//! Keeps the map's [cautions](ballast_map::Cautions) in step with what the monitors know.

use ballast_map::{Caution, CautionChange, Change, Group, GroupId, NodeId, Rewrite};

use crate::state::{Doubts, State};

impl State {
    /// For a `group` that has just been planned.
    pub(crate) fn review_caution(&mut self, id: GroupId, group: &Group, doubts: &Doubts) {
        let mut behind = group.acting.clone();
        behind.retain(|node| doubts.is_behind(group.primary()) && doubts.is_behind(*node));
        let place = |node| self.nodes.get(node).map(|it| (&it.host, self.domain_of(it)));
        let first = place(&group.acting[0]);
        let is_on_one_machine = first.is_some() && group.acting.iter().all(|it| place(it) == first);
        self.set_caution(id, Caution { behind, is_on_one_machine, ..self.map.cautions.of(id) });
    }

    /// The groups in which `node` may be the only one to have some write.
    pub(crate) fn groups_that_rely_on(&self, node: NodeId) -> Vec<GroupId> {
        let has_no_witness = |id: &GroupId| {
            let (group, doubts) = (&self.map.groups[id.0 as usize], &self.doubts[id.0 as usize]);
            !group
                .acting
                .iter()
                .any(|it| self.is_sound(*it, doubts) && !doubts.unproved.contains(it))
        };
        self.groups_of(node).filter(has_no_witness).collect()
    }

    /// No gateway is to hold what it has seen acknowledged against these groups, or else against any.
    pub(crate) fn void_proofs(&mut self, groups: Option<Vec<GroupId>>) {
        let given_up = self.step.epoch;
        if self.map.settings.given_up == given_up {
            return;
        }
        if let Some(groups) = groups {
            for id in groups {
                self.set_caution(id, Caution { given_up, ..self.map.cautions.of(id) });
            }
        } else {
            self.change_settings(|settings| settings.given_up = given_up);
        }
        self.note_rewrite(Rewrite::GivenUp(given_up));
    }

    fn set_caution(&mut self, id: GroupId, caution: Caution) {
        if caution != self.map.cautions.of(id) {
            self.change(Change::Caution(CautionChange::Group(id, caution)));
        }
    }
}
