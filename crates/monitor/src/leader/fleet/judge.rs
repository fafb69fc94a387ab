//! Asks each part that watches the fleet what is to become of nodes and groups.

use ballast_map::Time;
use ballast_wire::Allowance;

use super::Fleet;
use crate::leader::{Leader, World};
use crate::state::Command;

impl Leader {
    pub(crate) fn judge(
        &mut self,
        world: &mut World,
        has_ticked: bool,
        commands: &mut Vec<Command>,
    ) {
        let lag = self.fleet.lag.get(world.now).max(self.fleet.start.lag());
        if has_ticked || self.fleet.liveness.is_calling_roll(world.now) {
            self.fleet.liveness.decide(world, self.fleet.cuts.storm(world.now), lag, commands);
            self.fleet.joins.decide(commands);
            self.fleet.boots.decide(world, &self.fleet.liveness, &self.fleet.marks, commands);
            self.fleet.marks.accompany(world.state, commands);
        }
        if has_ticked {
            self.fleet.cuts.decide(world, &self.fleet.liveness, !lag.is_zero(), commands);
            commands.extend(world.state.steadied(world.unix_ms).next().map(|_| Command::Calm));
            let Fleet { health, liveness, openers, long_lags, .. } = &mut self.fleet;
            let opening = Vec::from_iter(openers.heard_lately(world.now));
            let is_starting = |node| {
                !world.state.map.is_alive(node)
                    && (opening.contains(&node) || liveness.is_heard_lately(world.now, node))
            };
            // A leader that is behind cannot tell who keeps up, and its plans would put it further behind.
            let is_swamped = Allowance::is_scarce(&world.state.map) && !lag.is_zero();
            let is_due_back =
                |node| is_swamped || health.of(node).is_held(node) || is_starting(node);
            commands.extend(long_lags.decide(world.now, world.state, is_due_back));
            self.fleet.groups.decide(&self.fleet.start, commands);
            self.fleet.damaged.decide(world, &self.fleet.liveness, commands);
        }
        if has_ticked && !self.fleet.start.is_under_way() {
            self.fleet.stalls.decide(
                world,
                &self.fleet.liveness,
                self.fleet.steps.is_behind(),
                commands,
            );
        }
        self.fleet.health.decide_verdicts(commands);
        self.errands.decide(commands);
    }

    /// When, by the monitor's clock, a probe runs out of time.
    pub fn poll_timeout(&self) -> Time {
        let (last_look, now) = self.clock;
        last_look + (self.fleet.health.poll_timeout() - now)
    }

    /// Ends a batch of inputs.
    pub fn advance(&mut self, world: &mut World) {
        let warned = self.fleet.health.advance(world.now, world.state);
        // A crowded leader holds most lags back, and has no time for pings that may be needless.
        for node in warned.into_iter().filter(|_| !self.fleet.lag.is_crowded()) {
            self.fleet.lag_roll_call.call(world, node, world.now);
        }
        self.has_news |= self.fleet.health.has_news();
    }
}
