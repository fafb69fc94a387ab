//! A process begins with one lane, and has others only while it needs them.
//!
//! The first lane answers for the proofs of all that are not running. So a further one begins with the
//! first's proofs, and leaves its own there when it ends. It begins with the first's map too.

use ballast_map::{Epoch, Incarnation, Time};
use ballast_wire::MapNews;
use ballast_wire::control::FromGateway;
use ballast_wire::old_disks::{KeptProof, KeptProofs};

use crate::lane::Lane;
use crate::{Gateway, InFlight};

/// What a lane that ends leaves to the first.
pub struct Legacy {
    proofs: Vec<KeptProof>,
    last_number: u64,
}

impl Gateway {
    /// Gives its clients ids that none of the process's other lanes gives, so that they can change lanes.
    pub fn number_clients_as(&mut self, lane: u8, most_lanes: u8) {
        self.lane.client_numbers = (lane.into(), most_lanes.into());
    }

    /// How many lanes the cluster believes this gateway to have, once the first can [fork](Self::fork).
    /// Those of an earlier process hold their volumes until they have booted again.
    pub fn lanes_on_record(&mut self, now: Time) -> Option<usize> {
        // News of a boot travels with no hurry, but guests are waiting for this.
        let welcomed_in = self.in_flight.reminders.past_epoch.filter(|_| self.is_ready())?;
        self.lane.feed.want(now, welcomed_in, self.lane.feed.monitor());
        let lanes = &self.map().gateways;
        let (own, _) = lanes.iter().find(|(_, life)| self.lane.session.is(**life))?;
        let last = lanes.keys().rfind(|it| it.number == own.number)?;
        self.in_flight.reminders.has_inherited().then_some(usize::from(last.lane) + 1)
    }

    /// Makes the lane with this number, which is the next. Nothing until this first one has booted.
    pub fn fork(&mut self, lane: u8, nonce: u64) -> Option<Self> {
        self.in_flight.reminders.has_inherited().then_some(())?;
        self.in_flight.reminders.lanes = lane + 1;
        // This lane has already judged whether they are of the cluster's present history.
        let proofs =
            KeptProofs { incarnation: Incarnation(0), proofs: self.in_flight.all_proofs() };
        let session = self.lane.session.sibling(nonce);
        let mut new = Lane::new(self.lane.feed.fork(), session);
        new.number_above(self.lane.next_number());
        let mut in_flight = InFlight::new(proofs, u8::MAX);
        in_flight.handle_map(new.feed.map(), &MapNews::Everything);
        Some(Self::of(new, in_flight, nonce))
    }

    /// The lane that has just been [forked](Self::fork) will not run.
    pub fn call_off_fork(&mut self, lane: u8) {
        self.in_flight.take_over(self.lane.feed.map(), Vec::new(), lane);
    }

    /// The last act of a further lane. Nothing while it has work, or a later map than the first lane's,
    /// which is at `epoch` and must judge its proofs.
    pub fn bequeath(&mut self, epoch: Epoch) -> Option<Legacy> {
        let owes_nothing = self.in_flight.reminders.poll_timeout() == Time::NEVER;
        (self.is_idle() && owes_nothing && self.map().epoch <= epoch).then_some(())?;
        if let Some(incarnation) = self.lane.session.incarnation().filter(|_| self.can_transfer()) {
            self.lane.tell_monitor(FromGateway::Ending { incarnation });
        }
        Some(Legacy {
            proofs: self.kept_proofs().unwrap_or_default().proofs,
            last_number: self.lane.next_number(),
        })
    }

    /// The lane with this number has ended, and was the last.
    pub fn inherit(&mut self, lane: u8, Legacy { proofs, last_number }: Legacy) {
        self.lane.number_above(last_number);
        self.in_flight.take_over(self.lane.feed.map(), proofs, lane);
    }
}
