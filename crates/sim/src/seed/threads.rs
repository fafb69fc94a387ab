//! Seeds in which daemons have the threads that deployed ones do: the nodes of a rack are a crew, and volumes
//! change between a gateway's two lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::Time;

use super::{Mix, Room, heal};
use crate::world::{Cluster, Connection, Dice, micros, millis};

/// A cluster with two or three nodes in most racks.
pub(super) fn draw_mix(dice: &mut Dice) -> Mix {
    let mut mix = Mix::with_room(dice, Room::Ample);
    (mix.spec.racks, mix.spec.nodes) = (dice.pick(&[3, 4, 4]), dice.pick(&[6, 7, 8]));
    mix
}

/// Nodes that are added later have a process each, until this is called again.
pub(super) fn form_crews(cluster: &mut Cluster) {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    cluster.nodes().for_each(|it| racks.entry(cluster.spec.domain_of(it)).or_default().push(it));
    racks.values().for_each(|crew| cluster.form_crew(crew));
}

/// Moves volumes whatever their load.
pub(super) struct Mover {
    dice: Dice,
    gap: Duration,
    due: Time,
    pub reached: BTreeMap<&'static str, u64>,
}

impl Mover {
    pub fn new(mix: &Mix, mut dice: Dice) -> Self {
        let gap = mix.round / dice.pick(&[20, 100, 500]);
        Self { dice, gap, due: Time(0), reached: BTreeMap::new() }
    }

    pub fn next_due(&self) -> Time {
        self.due
    }

    pub fn act(&mut self, cluster: &mut Cluster, guests: impl Iterator<Item = Connection>) {
        if cluster.now() < self.due {
            return;
        }
        if let Some(has_moved) = cluster.pursue_journey() {
            *self.reached.entry(if has_moved { "Moved" } else { "Stayed" }).or_default() += 1;
        } else if let Some(connection) = self.dice.pick_from(guests) {
            cluster.begin_journey(connection);
        }
        let wait = match cluster.has_journey() {
            true => self.dice.any_scale(micros(200), millis(20)),
            false => self.dice.exponential(self.gap),
        };
        self.due = cluster.now() + wait;
    }
}

/// The faults are over, so a volume that is between lanes must get one.
pub(super) fn finish(cluster: &mut Cluster) {
    let limit = cluster.now() + heal::PATIENCE;
    while cluster.has_journey() && cluster.pursue_journey().is_none() {
        assert!(cluster.now() < limit, "no convergence: a volume stays between lanes");
        cluster.run_for(millis(20));
        heal::revive(cluster);
    }
}
