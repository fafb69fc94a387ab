//! Starts the schedules of snapshots that are due.

use std::time::Duration;

use ballast_map::Time;

use super::World;
use super::gateways::Gateways;
use crate::state::{Command, LayerCommand};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After an outage all are due together, and each snapshot is a change to the map.
const MAX_AT_ONCE: usize = 16;

#[derive(Default)]
pub struct Schedules {
    next_look: Time,
}

impl Schedules {
    /// Returns whether any is due.
    pub fn decide(
        &mut self,
        world: &World,
        gateways: &Gateways,
        commands: &mut Vec<Command>,
    ) -> bool {
        let (now, state) = (world.now, world.state);
        if now < self.next_look {
            return false;
        }
        self.next_look = now + LOOK_EVERY;
        let due = state.due_schedules(world.unix_ms);
        for &name in due.iter().filter(|name| !state.schedule_must_wait(name)).take(MAX_AT_ONCE) {
            let mut holders = state.scheduled_volumes(name).flat_map(|it| state.users_of(it));
            let silent = holders.find(|it| !gateways.is_up(now, (*it, state.map.gateways[it])));
            commands
                .push(Command::Layers(LayerCommand::RunSchedule { name: name.clone(), silent }));
        }
        !due.is_empty()
    }
}
