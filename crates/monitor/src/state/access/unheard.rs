//! The lanes that must be heard, once every disk of some group may have gone back.
//!
//! Only a lane that made a write can then prove that it is missing. So nobody else reads the volumes
//! that a lane has had, until it has shown its proofs or an operator has given it up. No timer ends that
//! wait, and nor does a takeover: a lane that is cut off cannot be told from one that is dead.

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::{CautionChange, Change, Epoch, GatewayId, VolumeId, VolumeSet};
use serde::{Deserialize, Serialize};

use crate::admin::{Error, EventKind};
use crate::state::State;

const MAX_WARNINGS: usize = 8;

/// The volumes that lanes have had, and whose last writes the nodes' saved marks may not yet cover.
/// Each has the number of the entry in which the lane lost it or gave it back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unmarked(BTreeMap<(GatewayId, VolumeId), u64>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterCommand {
    /// See [`FromGateway::ProofsShown`](ballast_wire::control::FromGateway::ProofsShown).
    ProofsShown { lane: GatewayId, doubted_in: Epoch, lanes: u8 },
    /// In every group, some member's saved mark covers all that was written before this entry.
    Marked { entries: u64 },
}

impl State {
    pub fn has_unmarked_writes(&self) -> bool {
        !self.tail.unmarked.0.is_empty()
    }

    pub(crate) fn note_given_back(&mut self, lane: GatewayId, volume: VolumeId) {
        let unix_ms = self.step.unix_ms;
        self.gateway_mut(lane).given_back.note(volume, unix_ms);
        self.tail.unmarked.0.insert((lane, volume), self.entries);
    }

    /// Some group has just been left without a member whose disk is known not to have gone back.
    pub(crate) fn await_writers(&mut self) {
        if self.policy.trust_disks {
            return;
        }
        // Or this wait would count as the same one as theirs.
        let awaited: BTreeSet<_> = self.map.awaited_lanes().collect();
        self.stop_awaiting(|lane| !awaited.contains(&lane));
        let mut unheard = self.map.cautions.unheard.clone();
        let held =
            self.gateways.iter().flat_map(|(lane, it)| it.volumes.iter().map(|it| (*lane, *it)));
        let written = held.filter_map(|(lane, export)| Some((lane, self.written_through(export)?)));
        for (lane, volume) in written.chain(self.tail.unmarked.0.keys().copied()) {
            if !self.map.deleted.contains(volume) {
                unheard.entry(lane).or_default().insert(volume);
            }
        }
        if !unheard.is_empty() {
            self.change(Change::Caution(CautionChange::Doubted));
        }
        unheard.retain(|lane, volumes| self.map.cautions.unheard.get(lane) != Some(volumes));
        for (lane, volumes) in unheard {
            self.change(Change::Caution(CautionChange::Unheard(lane, volumes)));
        }
    }

    pub(crate) fn command_writers(&mut self, command: WriterCommand) {
        match command {
            WriterCommand::ProofsShown { lane, doubted_in, lanes } => {
                if doubted_in == self.map.cautions.doubted_in {
                    let heard: Vec<_> = self.map.cautions.answered_for_by(lane, lanes).collect();
                    self.stop_awaiting(|it| heard.contains(&it));
                }
            }
            WriterCommand::Marked { entries } => self.tail.unmarked.0.retain(|_, at| *at > entries),
        }
    }

    pub(crate) fn stop_awaiting(&mut self, is_done: impl Fn(GatewayId) -> bool) {
        let done = self.map.cautions.unheard.keys().copied().filter(|lane| is_done(*lane));
        for lane in Vec::from_iter(done) {
            self.change(Change::Caution(CautionChange::Unheard(lane, VolumeSet::default())));
        }
    }

    /// The gateway's number, if anything waits for it.
    pub fn find_unheard(&self, name: &str) -> Result<u32, Error> {
        let mut lanes = self.map.cautions.unheard.keys();
        let found = lanes.find(|lane| self.name_of((**lane).into()) == name);
        found
            .map(|it| it.number)
            .ok_or_else(|| Error::Refused(format!("nothing waits for a gateway called {name}")))
    }

    pub(crate) fn declare_gateway_lost(&mut self, name: String) -> Result<(), Error> {
        let number = self.find_unheard(&name)?;
        self.stop_awaiting(|lane| lane.number == number);
        self.tail.unmarked.0.retain(|(lane, _), _| lane.number != number);
        self.record(
            EventKind::Ordered,
            name,
            "declared lost: its volumes are read without its proofs",
        );
        Ok(())
    }

    /// What `status` says of them.
    pub fn unheard_warnings(&self) -> impl Iterator<Item = String> {
        let lanes = self.map.awaited_lanes();
        let names: BTreeSet<_> = lanes.map(|lane| self.name_of(lane.into())).collect();
        names.into_iter().take(MAX_WARNINGS).map(|name| {
            format!(
                "other gateways' reads of the volumes that {name} has had are waiting for it. All the \
                 nodes of some group have lost power, or the monitors have been restored, and only it can \
                 tell whether the disks kept its last writes. Start or reconnect it, or if it is gone: \
                 `ballast gateway declare-lost {name}`"
            )
        })
    }
}
