//! The volumes that a lane has attached or is attaching, and their clients.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use ballast_map::{ChunkKey, Time, VolumeId};
use ballast_wire::control::{AttachError, Grant};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::arrivals::Arrivals;
use crate::backlog::Backlog;
use crate::desertion::Desertion;
use crate::drain::Drain;
use crate::guest::{ClientId, Event, Opener};
use crate::limit::Debts;
use crate::slot::VolumeSlot;
use crate::stats::VolumeMeter;
use crate::tempo::Depth;
use crate::view::Layers;

pub struct Volumes {
    pub all: Slab<Volume>,
    pub names: BTreeMap<String, VolumeSlot>,
    pub clients: FxHashMap<ClientId, Client>,
    pub debts: Debts,
    /// When some volume next needs a word with the monitor.
    pub due: Time,
}

impl Default for Volumes {
    fn default() -> Self {
        let (all, names, clients, debts) = Default::default();
        Self { all, names, clients, debts, due: Time::NEVER }
    }
}

impl Index<VolumeSlot> for Volumes {
    type Output = Volume;

    fn index(&self, slot: VolumeSlot) -> &Volume {
        &self.all[slot.0]
    }
}

impl IndexMut<VolumeSlot> for Volumes {
    fn index_mut(&mut self, slot: VolumeSlot) -> &mut Volume {
        &mut self.all[slot.0]
    }
}

pub struct Client {
    pub volume: VolumeSlot,
    /// The weight of its unfinished commands.
    pub outstanding: u64,
}

impl Client {
    pub fn new(volume: VolumeSlot) -> Self {
        Self { volume, outstanding: 0 }
    }
}

#[derive(Default)]
pub struct Volume {
    pub name: String,
    pub state: State,
    pub opening: Vec<Opening>,
    pub arrivals: Arrivals,
    pub desertion: Desertion,
    pub clients: Vec<ClientId>,
    /// The gateway's stop has cut off a client.
    pub is_awaited: bool,
    /// A client has submitted a write since it was attached.
    pub has_written: bool,
    /// Commands that are not finished, whether or not their client is still there.
    pub jobs: usize,
    pub depth: Depth,
    /// The weight of those whose client has gone.
    pub abandoned: u64,
    pub backlog: Backlog,
    pub drain: Drain,
    pub layers: Layers,
    pub meter: VolumeMeter,
    /// A grant that waits for its map.
    pub offered: Option<Grant>,
    /// When to speak to the monitor again.
    pub due: Time,
}

/// A client that has yet to be told that its volume is open.
pub struct Opening {
    pub client: ClientId,
    pub opener: Opener,
    pub since: Time,
}

#[derive(Default)]
pub enum State {
    #[default]
    Detached,
    Attaching {
        token: u64,
    },
    Attached(Grant),
    Detaching {
        token: u64,
        volume: VolumeId,
    },
}

impl Volume {
    pub fn grant(&self) -> Option<&Grant> {
        match &self.state {
            State::Attached(grant) => Some(grant),
            _ => None,
        }
    }

    /// The chunk that holds byte `offset`.
    pub fn key_at(&self, offset: u64) -> ChunkKey {
        let grant = self.grant().expect("a volume with jobs is attached");
        ChunkKey::at(self.layers.owner().unwrap_or(grant.volume), offset)
    }

    pub fn is_unused(&self) -> bool {
        self.clients.is_empty() && self.opening.is_empty() && self.jobs == 0
    }

    pub fn newest_grant(&self) -> Option<&Grant> {
        self.offered.as_ref().or(self.grant())
    }

    pub fn awaits(&self, answered: u64) -> bool {
        matches!(self.state, State::Attaching { token } | State::Detaching { token, .. } if token == answered)
    }

    /// Tells the clients that have waited for `patience` that the volume will not open.
    pub fn turn_away(
        &mut self,
        now: Time,
        patience: Duration,
        error: &AttachError,
    ) -> impl Iterator<Item = Event> {
        let expired = self.opening.extract_if(.., move |it| now - it.since >= patience);
        expired.map(|it| Event::Opened { client: it.client, result: Err(error.clone()) })
    }
}
