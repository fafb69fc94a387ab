//! Passes what the nodes say, and what is said of them, to the parts that it concerns.

use std::time::Duration;

use ballast_map::{Epoch, NodeId, Peer};
use ballast_wire::Complaints;
use ballast_wire::control::{Complaint, FromNode, Trouble};

use super::twins;
use crate::leader::{Deferred, Leader, World};

impl Leader {
    pub(crate) fn hear_node(&mut self, world: &mut World, node: NodeId, message: FromNode) {
        let incarnation = world.state.incarnation_of(node);
        if matches!(message, FromNode::AskToOpen { .. } | FromNode::AskToOpenDamaged { .. }) {
            self.fleet.openers.hear(world.now, world.state, node);
        }
        match message {
            FromNode::AskToOpenDamaged { .. }
                if !self.fleet.damaged.may_open(world, &self.fleet.liveness, node) => {}
            FromNode::AskToOpen { nonce, address, lineage, .. }
            | FromNode::AskToOpenDamaged { nonce, address, lineage, .. } => {
                self.fleet.damaged.forget(node);
                // A twin may have the very disk of the node that serves, by another path.
                let applicant = twins::Applicant { nonce, address, lineage };
                if self.fleet.boots.twins.admit(world, &mut self.fleet.liveness, node, applicant) {
                    self.barrier.defer(Deferred::Opening(node, nonce), true);
                }
            }
            FromNode::AskForPool { nonce, name } => self.fleet.joins.hear(world, node, nonce, name),
            FromNode::Boot(boot)
                if self.recovery.vouching.delays_boot(world.state, node, &boot) =>
            {
                self.recovery.vouching.hear_delayed_boot(world.state, node, &boot);
            }
            FromNode::Boot(boot) => {
                self.fleet.boots.hear(world, &mut self.fleet.liveness, node, boot);
            }
            FromNode::Heartbeat(mut heartbeat) if incarnation == Some(heartbeat.incarnation) => {
                self.fleet.lag.hear_from(node, world.state.map.is_lagging(node));
                let vitals = heartbeat.vitals.take();
                // Until it has a map, it is the node that waits for the leader.
                if heartbeat.epoch > Epoch(0) {
                    self.fleet.health.handle_heartbeat(world.now, node, vitals);
                }
                if self.fleet.liveness.hear(world, node, &heartbeat) {
                    // A node whose disk hangs answers no entry, and its peers may hear nothing else either.
                    if !self.fleet.health.of(node).is_stalled(world.now, node) {
                        self.fleet.cuts.hear_answer(world.now, node);
                    }
                    self.has_news |= self.fleet.liveness.is_calling_roll(world.now);
                }
                self.fleet.boots.twins.hear_heartbeat(world, node, heartbeat.inquiry);
                self.recovery.vouching.hear_heartbeat(node);
                self.volumes.layers.hear_epoch(node, heartbeat.epoch);
                self.fleet.marks.hear(world.now, node, &heartbeat);
                self.errands.hear_heartbeat(world.now, node, heartbeat);
            }
            FromNode::Delays(_) | FromNode::Stalls(_) | FromNode::Stragglers(_)
                if self.fleet.start.is_under_way() => {}
            FromNode::Stragglers(report) if world.state.map.is_alive(node) => {
                let report = (node, report);
                self.fleet.health.handle_stragglers(world.now, world.state, report, world.outbox);
            }
            FromNode::Delays(delays) if world.state.map.is_alive(node) => {
                let report = (Peer::Node(node), delays);
                self.fleet.health.handle_delays(world.now, world.state, report, world.outbox);
            }
            FromNode::DiskProbed(answer) => {
                let World { now, state, .. } = *world;
                let took =
                    self.fleet.health.handle_probed(now, state, (node, answer), world.outbox);
                let outside = took.unwrap_or_default().saturating_sub(answer.timing.took);
                self.fleet.liveness.hear_probed(now, node, outside);
                if !answer.round_trip.is_zero() {
                    self.errands.hear_reached(node);
                }
            }
            FromNode::Back(back) => {
                self.fleet.leaves.hear_back(&world.state.map, node, back);
                self.has_news = true;
            }
            FromNode::Groups(statuses) => self.fleet.groups.hear(world, node, statuses),
            FromNode::Stalls(stalls) => self.fleet.stalls.hear_primary(world, node, &stalls),
            FromNode::Reclaimed { round, groups } => {
                self.volumes.layers.hear_reclaimed(world.state, node, round, groups);
            }
            FromNode::Accepted(answer) => {
                self.has_news |= self.recovery.acceptances.hear(world, node, answer, 0)
            }
            FromNode::AcceptedForClone { answer, written } => {
                self.has_news |= self.recovery.acceptances.hear(world, node, answer, written)
            }
            FromNode::Remnants { incarnation, remnants } => {
                self.recovery.remnants.hear(world.state, (node, incarnation), remnants);
            }
            FromNode::Census(answer) if crate::planner::is_about_lost_blocks(&answer) => {
                self.errands.hear_census(node, answer);
            }
            FromNode::Receipt(epoch) => {
                self.has_news |= self.recovery.receipts.hear(world.state, node, epoch)
            }
            FromNode::Census(answer) => {
                self.has_news |= self.volumes.censuses.hear(world, node, answer)
            }
            FromNode::Promote(promotions) => {
                self.fleet.groups.hear_promotions(world.state, node, promotions);
                self.has_news = true;
            }
            FromNode::Complaints(complaints) if world.state.map.is_alive(node) => {
                self.hear_complaints(world, Peer::Node(node), complaints);
            }
            FromNode::Leaving { incarnation: asked } if incarnation == Some(asked) => {
                self.fleet.liveness.hear_leaving(world, node);
            }
            _ => {}
        }
    }

    pub(crate) fn hear_complaints(
        &mut self,
        world: &mut World,
        from: Peer,
        complaints: Vec<Complaint>,
    ) {
        let digest = complaints.into_iter().take(Complaints::MAX_IN_DIGEST);
        for Complaint { node, incarnation, trouble } in digest {
            let is_current = world.state.incarnation_of(node) == Some(incarnation);
            match trouble {
                _ if !is_current || !world.state.map.is_alive(node) => {}
                Trouble::Silent(_)
                    if self.fleet.start.excuses(node)
                        && self.fleet.liveness.is_heard_lately(world.now, node) => {}
                Trouble::Full(group) if from == Peer::Node(node) => {
                    self.fleet.groups.hear_full(world.state, node, group);
                }
                Trouble::Full(_) => {}
                Trouble::HoldsUp(group) => {
                    self.fleet.long_lags.hear(&world.state.map, from, group, node)
                }
                Trouble::Disconnected | Trouble::Silent(_) => {
                    if let (Peer::Node(_), Trouble::Silent(lasted)) = (from, trouble) {
                        self.fleet.health.handle_silence(node, lasted);
                    }
                    if !self.fleet.cuts.hear_complaint(world, from, node) {
                        self.fleet.liveness.suspect(world, node, trouble == Trouble::Disconnected);
                        let waited = match trouble {
                            Trouble::Silent(waited) => waited,
                            _ => Duration::ZERO,
                        };
                        let suspicion = (from, node, waited);
                        self.fleet.health.suspect(world.now, world.state, suspicion, world.outbox);
                    }
                }
                Trouble::Over(lasted) => {
                    if self.fleet.cuts.hear_retraction(world, from, node) {
                        self.fleet.liveness.hear_false_alarm(world, from, node, lasted);
                    }
                }
            }
        }
    }
}
