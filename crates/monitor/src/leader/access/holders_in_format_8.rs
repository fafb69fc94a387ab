//! What the leader does about holders while the state still follows the rules of format 8.
//!
//! Those rules have no [review](crate::state) after each command. The leader makes up for most of it with
//! commands that they do have, and by putting others off. Nothing here acts from format 9 on.

use ballast_map::{GatewayId, Incarnation, Peer, VolumeId};

use super::gateways::Gateways;
use crate::admin::{Error, Order, VolumeOrder};
use crate::leader::World;
use crate::state::{Command, DoorCommand, GatewayCommand, State, Volume};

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

    /// A domain's step may be a hand-over, and so waits for the same holders as a detach.
    pub fn delays_step_in_format_8(
        &mut self,
        world: &World,
        volume: &Volume,
        commands: &mut Vec<Command>,
    ) -> bool {
        let holders = world.state.outlived_targets(volume);
        self.contend(world.now, &holders, world.now, commands);
        !holders.is_empty()
    }
}

fn subject<'a>(
    state: &'a State,
    order: &'a Order,
) -> Option<(VolumeId, &'a Volume, &'a VolumeOrder)> {
    let (Order::Volume { name, order }, false) = (order, state.has_format_9()) else { return None };
    state.catalogue.find(name).ok().map(|(id, volume)| (id, volume, order))
}

/// The holders that must let go before `order` is obeyed, and that applying it would overlook.
pub fn obstacles_in_format_8(
    state: &State,
    order: &Order,
) -> Vec<(VolumeId, (GatewayId, Incarnation))> {
    let Some((id, volume, order)) = subject(state, order) else { return Vec::new() };
    let holders = match order {
        VolumeOrder::Share(is_shared) => state.in_the_way_of_sharing(volume, *is_shared),
        VolumeOrder::Attach { .. } | VolumeOrder::Detach(_) => state.outlived_targets(volume),
        VolumeOrder::Confirm(holder) => {
            [state.outlived_targets(volume), state.in_the_way_of_confirm(volume, holder.as_deref())]
                .concat()
        }
        _ => Vec::new(),
    };
    holders.into_iter().map(|life| (id, life)).collect()
}

/// Gives the refusals that applying `order` would not.
pub fn check_in_format_8(state: &State, order: &Order) -> Result<(), Error> {
    let Some((_, volume, kind)) = subject(state, order) else { return Ok(()) };
    let name = &volume.name;
    if let Some((_, (lane, _))) = obstacles_in_format_8(state, order).pop() {
        let user = state.name_of(Peer::Gateway(lane));
        return Err(Error::Refused(format!("{name} is open on {user}")));
    }
    if let VolumeOrder::Confirm(holder) = kind
        && state.freed_by_confirm(volume, holder.as_deref())?.is_some()
        && sequel_in_format_8(state, order).is_none()
    {
        return Err(Error::Refused(format!("the migration's target does not have {name} open")));
    }
    Ok(())
}

/// The command that hands the volume to a target which `order` confirms.
pub fn sequel_in_format_8(state: &State, order: &Order) -> Option<Command> {
    let (id, volume, VolumeOrder::Confirm(holder)) = subject(state, order)? else { return None };
    let door = state.freed_by_confirm(volume, holder.as_deref()).ok()??;
    let gateway = volume.attachments.standing[&door].gateway?;
    let (lane, holder) = state.live_holders(volume).find(|(lane, _)| lane.number == gateway)?;
    Some(Command::Doors(id, DoorCommand::Write { lane, life: holder.incarnation, door }))
}
