//! Passes a hold on a volume from one lane to another of the same gateway.
//!
//! The first lane has no request under way, and makes none until it has the answer. So this is a clean
//! detach and an attach in one entry: nobody can come between them, no client is lost, and no group needs
//! a fence. A refusal is recorded too, since the first lane then goes on, and a stray copy must do nothing.

use ballast_map::{GatewayId, Incarnation, VolumeId};
use ballast_wire::control::Landing;

use super::attach::Holder;
use crate::state::State;

impl State {
    /// The lane that has this life, if it is another of the same gateway.
    pub fn sibling(&self, lane: GatewayId, life: Incarnation) -> Option<GatewayId> {
        let mut lanes = self.lanes_of(lane.number).map(|(id, _)| id);
        lanes.find(|id| *id != lane && self.is_current(*id, life))
    }

    pub(super) fn transfer(
        &mut self,
        (from, life): (GatewayId, Incarnation),
        id: VolumeId,
        token: u64,
        landing: Landing,
    ) {
        let Some(&holder) = self.holder(from, life, id).filter(|it| it.token < token) else {
            return;
        };
        let to = self.sibling(from, landing.incarnation);
        let Some(to) = to.filter(|to| self.may_transfer(id, holder, *to, landing.token)) else {
            self.volume_mut(id).holders.insert(from, Holder { token, ..holder });
            return;
        };
        let Landing { incarnation, token: landed } = landing;
        let holders = &mut self.volume_mut(id).holders;
        holders.remove(&from);
        // Until the lane accepts it, it is reminded of the grant, and so gives back one that it cannot use.
        // Each lane counts its own tokens, so the old one's mark of desertion would mean nothing there.
        holders.insert(
            to,
            Holder { incarnation, token: landed, accepted: false, deserted: 0, ..holder },
        );
        self.bars.transfer(id, from, (to, landed));
        if let Some(written) = self.written_through(id) {
            self.note_given_back(from, written);
        }
        self.gateway_mut(from).note_detach(id, token);
        self.gateway_mut(from).volumes.remove(&id);
        self.gateway_mut(to).volumes.insert(id);
        self.review_passes(id);
    }

    /// Whatever waits for a lane to say or do something keeps the volume there.
    fn may_transfer(&self, id: VolumeId, holder: Holder, to: GatewayId, token: u64) -> bool {
        let volume = self.catalogue.get(id).expect("it is held");
        holder.heeded == volume.revision
            && !holder.is_deserted()
            && volume.holders.iter().all(|(lane, it)| *lane != to && !it.is_beside)
            && volume.attachments.standing.values().all(|it| it.is_owner())
            && !self.forest.flattening.contains_key(&id)
            && !self.gateways[&to].has_detached(id, token)
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::Format;

    use super::*;
    use crate::admin::{Key, NewVolume, Order, VolumeOrder};
    use crate::state::{Command, GatewayCommand, Proposal};

    #[test]
    fn a_volume_that_was_once_deserted_is_in_use_after_it_has_moved_to_a_younger_lane() {
        let apply = |state: &mut State, command| {
            state.apply(Proposal { unix_ms: 0, commands: vec![command] });
        };
        let mut state = State::default();
        state.change_settings(|it| it.format = Format::NEWEST);
        let new = NewVolume { name: "a".into(), size: 1 << 20, shared: false };
        apply(&mut state, Command::Order(Key::dated(1, 1), Order::CreateVolumes(vec![new]), None));
        let [old, young] = [0, 1].map(|lane| {
            let (gateway, name, nonce) = (GatewayId { number: 0, lane }, "g".into(), lane.into());
            let (version, machine_boot) = Default::default();
            apply(&mut state, Command::BootGateway { gateway, nonce, name, version, machine_boot });
            (gateway, state.map.gateways[&gateway])
        });
        let (volume, _) = state.catalogue.find("a").unwrap();
        let attach =
            |token| GatewayCommand::Attach { volume, token, resumes: None, attachment: None };
        let to = Landing { incarnation: young.1, token: 10 };
        for command in [
            attach(5000),
            GatewayCommand::Deserted { volume, token: 5001 },
            attach(5002),
            GatewayCommand::Transfer { volume, token: 5003, to },
        ] {
            apply(&mut state, Command::Gateway(old.0, old.1, command));
        }
        assert!(!state.holder(young.0, young.1, volume).expect("it has moved").is_deserted());

        let delete = Order::Volume { name: "a".into(), order: VolumeOrder::Delete };
        apply(&mut state, Command::Order(Key::dated(2, 1), delete, None));
        assert!(state.catalogue.find("a").is_ok(), "it was deleted in use");
    }
}
