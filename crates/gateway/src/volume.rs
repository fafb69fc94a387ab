//! The volumes that a lane has attached or is attaching, and their clients.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use ballast_map::{ChunkKey, Time, VolumeId};
use ballast_wire::control::{AttachError, Grant, split_token, with_token};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::access::arrivals::Arrivals;
use crate::access::desertion::Request;
use crate::access::doors::{Doors, Entry};
use crate::access::drain::Drain;
use crate::access::precedence::Precedence;
use crate::access::presence::Presence;
use crate::guest::{ClientId, Event, Opener};
use crate::layers::view::Layers;
use crate::reports::stats::VolumeMeter;
use crate::share::backlog::Backlog;
use crate::share::limit::Debts;
use crate::share::savings::Cost;
use crate::slot::VolumeSlot;
use crate::tempo::Depth;

/// A client that moves between gateways may get here before the other has detached.
const HANDOVER: Duration = Duration::from_secs(1);

pub struct Volumes {
    pub all: Slab<Volume>,
    pub names: BTreeMap<String, VolumeSlot>,
    pub clients: FxHashMap<ClientId, Client>,
    pub debts: Debts,
    /// When some volume next needs a word with the monitor.
    pub due: Time,
    /// Until then, the want of a leader may be only an election, and no client is turned away for it.
    pub awaits_leader_until: Time,
}

impl Default for Volumes {
    fn default() -> Self {
        let (all, names, clients, debts, awaits_leader_until) = Default::default();
        Self { all, names, clients, debts, awaits_leader_until, due: Time::NEVER }
    }
}

impl Volumes {
    /// The name may have a token.
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.names.get(split_token(name).0).map(|slot| &self[*slot])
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
    pub entry: Entry,
    /// What its next commands may cost without waiting for the limits.
    pub savings: Cost,
}

impl Client {
    pub fn new(volume: VolumeSlot, entry: Entry) -> Self {
        Self { volume, entry, outstanding: 0, savings: Cost::default() }
    }
}

#[derive(Default)]
pub struct Volume {
    /// With no token.
    pub name: String,
    pub state: State,
    pub opening: Vec<Opening>,
    pub arrivals: Arrivals,
    /// The monitors may believe that it has no clients.
    pub is_deserted: bool,
    /// It is attached, and is being asked for again.
    pub again: Option<Request>,
    pub doors: Doors,
    pub clients: Vec<ClientId>,
    pub presence: Presence,
    pub precedence: Precedence,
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
    /// The token in the name that it gave.
    pub key: Option<String>,
    pub opener: Opener,
    pub since: Time,
}

#[derive(Default)]
pub enum State {
    #[default]
    Detached,
    Attaching(Request),
    Attached(Grant),
    Detaching {
        token: u64,
        volume: VolumeId,
    },
}

impl Volume {
    /// The pool that holds its own layers, once it is attached.
    pub fn pool(&self) -> ballast_map::PoolId {
        self.grant().map(|grant| grant.pool()).unwrap_or_default()
    }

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
        matches!(self.state, State::Attaching(Request { token, .. }) | State::Detaching { token, .. } if token == answered)
    }

    /// The name by which `request` asks for it.
    pub fn export(&self, request: &Request) -> String {
        request.key.as_ref().map_or(self.name.clone(), |key| with_token(&self.name, key))
    }

    /// Turns away the clients on whose behalf `request` was made. Returns whether none of them is left.
    pub fn refuse(
        &mut self,
        now: Time,
        request: &Request,
        error: &AttachError,
        events: &mut VecDeque<Event>,
    ) -> bool {
        let patience = if let AttachError::InUse(_) = error { HANDOVER } else { Duration::ZERO };
        let is_refused = |it: &mut Opening| it.key == request.key && now - it.since >= patience;
        let refusal = |it: Opening| Event::Opened { client: it.client, result: Err(error.clone()) };
        events.extend(self.opening.extract_if(.., is_refused).map(refusal));
        self.opening.iter().all(|it| it.key != request.key)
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
