//! A follower sends the whole map to those whom the leader has referred to it.
//!
//! The leader has made its checks of the asker, and names a point in its own history. Any committed map
//! that has passed through that point is as good as the leader's.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{Peer, Time};
use ballast_wire::{MapMessage, Message, Outbox, Reach, Ring};

use crate::outflow::Outflow;
use crate::packer::Packer;
use crate::state::State;

/// After so long the leader sends the map itself.
pub const LAPSE: Duration = Duration::from_secs(3);
/// The leader refers no more than so many to one follower at a time.
pub const MAX_REFERRED: usize = 64;

#[derive(Default)]
pub struct Referred {
    /// With the time at which each asked.
    waiting: VecDeque<(Peer, Reach, Time)>,
    packer: Packer,
}

impl Referred {
    /// There is room for some whom an earlier leader has sent, or who have come of themselves.
    pub fn hear(&mut self, now: Time, peer: Peer, reach: Reach) {
        self.waiting.retain(|(other, ..)| other.credential() != peer.credential());
        if self.waiting.len() < 4 * MAX_REFERRED {
            self.waiting.push_back((peer, reach, now));
        }
    }

    pub fn serve(
        &mut self,
        now: Time,
        (state, ring): (&State, &Ring),
        outflow: &mut Outflow,
        out: &mut Outbox,
    ) {
        self.packer.tick(now);
        self.waiting.retain(|&(peer, reach, asked)| {
            if !outflow.has_room() || state.has_forgotten(reach) {
                return now - asked < LAPSE;
            }
            self.packer.forget_if_before(reach.epoch);
            let pack = self.packer.pack(now, ring, &state.map);
            outflow.note_sent(peer, pack.bytes.size());
            out.push_back((peer, Message::Map(MapMessage::Whole(pack.bytes.clone()))));
            false
        });
    }
}
