//! Answers a lane that gives a volume to another of its gateway.

use ballast_map::{GatewayId, Incarnation, VolumeId};
use ballast_wire::control::{Landing, ToGateway};

use crate::state::{Command, GatewayCommand, State};

/// Says who holds the volume, once no copy of the request can change that.
pub fn decide(
    state: &State,
    (from, incarnation): (GatewayId, Incarnation),
    token: u64,
    volume: VolumeId,
    to: Landing,
    commands: &mut Vec<Command>,
) -> Option<ToGateway> {
    if state.holder(from, incarnation, volume).is_some_and(|it| it.token < token) {
        let transfer = GatewayCommand::Transfer { volume, token, to };
        commands.push(Command::Gateway(from, incarnation, transfer));
        return None;
    }
    let sibling = state.sibling(from, to.incarnation).map(|lane| (lane, to.incarnation));
    let held = [(from, incarnation)].into_iter().chain(sibling).find_map(|(lane, life)| {
        let held = state.holder(lane, life, volume).and(state.catalogue.get(volume))?;
        Some((life, Box::new(state.grant(lane, life, volume, held))))
    });
    Some(ToGateway::Transferred { incarnation, token, held })
}
