//! What the leader does about holders while the state still follows the rules of format 8.
//!
//! Those rules have no [review](crate::state) after each command. The leader makes up for most of it with
//! commands that they do have, and by putting others off. Nothing here acts from format 9 on.

use ballast_map::{GatewayId, Incarnation, VolumeId};

use super::World;
use super::gateways::Gateways;
use crate::admin::{Order, VolumeOrder};
use crate::state::{Command, GatewayCommand, Volume};

impl Gateways {
    /// For a volume that somebody waits for. It ends the holders that have been outlived, once their
    /// leases have run out, and has an owner with no rival step forward by attaching it again.
    pub fn review_in_format_8(&mut self, world: &World, id: VolumeId, commands: &mut Vec<Command>) {
        let (now, state) = (world.now, world.state);
        let Some(volume) = state.catalogue.get(id).filter(|_| !state.has_format_9()) else {
            return;
        };
        self.contend(now, &state.outlived(volume), now, commands);
        let successor = state.live_holders(volume).find(|it| Some(it.0) == volume.successor());
        if let Some((lane, holder)) = successor.filter(|it| state.rivals(volume, it.0).is_empty()) {
            let mut all = volume.attachments.standing.iter();
            let attachment = all.find(|(_, it)| it.is_owner()).map(|(number, _)| *number);
            let attach = GatewayCommand::Attach {
                volume: id,
                token: holder.token,
                resumes: None,
                attachment,
            };
            commands.push(Command::Gateway(lane, holder.incarnation, attach));
        }
    }

    /// A new holder would not pause a snapshot that is being taken, so it waits until the others know of it.
    pub fn delays_attach_in_format_8(
        &mut self,
        world: &World,
        id: VolumeId,
        lane: GatewayId,
        commands: &mut Vec<Command>,
    ) -> bool {
        let state = world.state;
        self.review_in_format_8(world, id, commands);
        !state.has_format_9()
            && state.pending_of(id).is_some_and(|it| !it.is_paused)
            && state.unheeding(id).iter().any(|(_, (other, _))| *other != lane)
    }

    /// Whether the order must wait for holders that applying it would overlook.
    pub fn delays_order_in_format_8(
        &mut self,
        world: &World,
        order: &Order,
        commands: &mut Vec<Command>,
    ) -> bool {
        let state = world.state;
        let (Order::Volume { name, order }, false) = (order, state.has_format_9()) else {
            return false;
        };
        let Ok((_, volume)) = state.catalogue.find(name) else { return false };
        let holders = match order {
            VolumeOrder::Share(is_shared) => state.in_the_way_of_sharing(volume, *is_shared),
            VolumeOrder::Attach { .. } | VolumeOrder::Detach(_) => state.outlived_targets(volume),
            _ => Vec::new(),
        };
        self.awaits_end(world, &holders, commands)
    }

    /// The same for a domain's step.
    pub fn delays_step_in_format_8(
        &mut self,
        world: &World,
        volume: &Volume,
        commands: &mut Vec<Command>,
    ) -> bool {
        self.awaits_end(world, &world.state.outlived_targets(volume), commands)
    }

    fn awaits_end(
        &mut self,
        world: &World,
        holders: &[(GatewayId, Incarnation)],
        commands: &mut Vec<Command>,
    ) -> bool {
        self.contend(world.now, holders, world.now, commands);
        !holders.is_empty()
    }
}
