//! Guests that fight over a few blocks, hang up, reconnect and move between gateways.
//!
//! They use a window of blocks at the end of each chunk, so a long request crosses into the next.

pub(super) mod snapshots;

use std::ops::Range;

use ballast_cast::Cast;
use ballast_gateway::CommandError;
use ballast_map::{CHUNK_SIZE, Time};
use ballast_monitor::admin::{NewVolume, Order, VolumeOrder};

use self::snapshots::Archive;
pub(super) use self::snapshots::Deed;
use super::threads::Mover;
use super::vms::Vms;
use super::{Mix, Room};
use crate::check::{BLOCK_SECTORS, CHUNK_SECTORS, Intent, RequestNumber};
use crate::world::{Agenda, Cluster, Connection, ConnectionState, Dice, gateway};

/// To one volume, counting those to gateways that have lost it without knowing.
const MAX_CONNECTIONS: usize = 4;
/// On one connection. More would only make the history harder to decide.
const MAX_OUTSTANDING: usize = 24;
/// To one chunk. Trims all look alike, so each whose answer never comes doubles the checker's work.
const MAX_UNANSWERED_TRIMS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Shape {
    ReadBlock,
    WriteBlock,
    /// Any run of sectors, aligned or not.
    ReadRun,
    WriteRun,
    ZeroRun,
    WriteSectors,
    ZeroBlock,
    ZeroChunk,
}

struct Guest {
    connection: Connection,
    outstanding: usize,
}

struct Volume {
    name: String,
    guests: Vec<Guest>,
    /// Those that had no answer when last looked at, with their chunks.
    trims: Vec<(u64, RequestNumber)>,
}

enum Task {
    Burst,
    Archive,
    Request { volume: usize, chunk: u64 },
}

pub(super) struct Workload {
    mix: Mix,
    dice: Dice,
    volumes: Vec<Volume>,
    made: usize,
    tasks: Agenda<Task>,
    pub archive: Archive,
    /// Those of this round, in a seed that has any.
    pub vms: Option<Vms>,
    /// In a seed whose gateways have two threads.
    pub mover: Option<Mover>,
    /// The one that this round will end with, in a seed that has restores.
    pub backup: Option<super::restore::Backup>,
    /// So the nodes may hold volumes and layers that no monitor knows of.
    pub has_been_restored: bool,
}

impl Shape {
    pub const ALL: [(Self, u64); 6] = [
        (Self::ReadRun, 2),
        (Self::WriteRun, 2),
        (Self::ZeroRun, 1),
        (Self::WriteSectors, 4),
        (Self::ZeroBlock, 1),
        (Self::ZeroChunk, 1),
    ];
}

impl Workload {
    pub fn new(cluster: &mut Cluster, mix: &Mix, dice: Dice) -> Self {
        let (volumes, made, tasks, archive, vms, mover, backup, has_been_restored) =
            Default::default();
        let mut workload = Self {
            mix: mix.clone(),
            dice,
            volumes,
            made,
            tasks,
            archive,
            vms,
            mover,
            backup,
            has_been_restored,
        };
        for _ in 0..mix.volumes {
            let (volume, order) = workload.new_volume();
            workload.volumes.push(volume);
            cluster.order(order);
        }
        workload.tasks.add(cluster.now(), Task::Burst);
        if workload.has_snapshots() {
            workload.tasks.add(cluster.now() + mix.deed_gap, Task::Archive);
        }
        workload
    }

    pub fn has_snapshots(&self) -> bool {
        !self.mix.deeds.is_empty()
    }

    pub fn next_due(&self) -> Time {
        let moves = self.mover.as_ref().map_or(Time::NEVER, Mover::next_due);
        self.tasks.next_due().min(moves).min(self.vms.as_ref().map_or(Time::NEVER, Vms::next_due))
    }

    pub fn act(&mut self, cluster: &mut Cluster) {
        self.hear_archive(cluster);
        self.vms.iter_mut().for_each(|vms| vms.act(cluster));
        if let Some(mover) = &mut self.mover {
            let guests = self.volumes.iter().flat_map(|volume| &volume.guests);
            mover.act(cluster, guests.map(|it| it.connection));
        }
        while let Some((_, task)) = self.tasks.pop(cluster.now()) {
            match task {
                Task::Burst => {
                    let next = cluster.now() + self.dice.exponential(self.mix.burst_gap);
                    self.tasks.add(next, Task::Burst);
                    self.burst(cluster);
                }
                Task::Archive => {
                    let next = cluster.now() + self.dice.exponential(self.mix.deed_gap);
                    self.tasks.add(next, Task::Archive);
                    self.archive_something(cluster);
                }
                Task::Request { volume, chunk } => self.request(cluster, volume, chunk),
            }
        }
    }

    /// Some requests to one volume, the first at once and the rest within a few round trips.
    pub fn burst(&mut self, cluster: &mut Cluster) {
        let volume = self.dice.below(self.volumes.len());
        self.burst_on(cluster, volume);
    }

    fn burst_on(&mut self, cluster: &mut Cluster, volume: usize) {
        self.manage_connections(cluster, volume);
        let round_trip = 2 * self.mix.spec.link.spread + self.mix.spec.disk.write.spread;
        let spread = round_trip * self.dice.pick(&[0, 1, 4, 16]);
        let mut chunk = self.dice.among(0..=self.mix.chunks - 1);
        self.request(cluster, volume, chunk);
        for _ in 1..self.dice.among(1..=self.mix.longest_burst) {
            if self.dice.chance(0.3) {
                chunk = self.dice.among(0..=self.mix.chunks - 1);
            }
            self.tasks
                .add(cluster.now() + self.dice.up_to(spread), Task::Request { volume, chunk });
        }
    }

    /// No error may reach a guest, unless the disks are full or have all rotted.
    pub fn answered(&mut self, cluster: &mut Cluster, number: RequestNumber) {
        let request = cluster.history.request(number);
        let is_layered = self.has_snapshots();
        let mut guests = self.volumes.iter_mut().flat_map(|volume| &mut volume.guests);
        let guest = guests.find(|guest| guest.connection == request.connection);
        match request.answer {
            // Its volume was abandoned, and deleted while its gateway did not answer.
            Some((_, Err(CommandError::Denied)))
                if cluster.ledger.is_deleted(cluster.volume_of(request.connection)) => {}
            Some((_, Err(CommandError::NoSpace)))
                if self.mix.room != Room::Ample && request.intent == Intent::Write => {}
            // A trim that hides what lies beneath takes space for its ragged ends.
            Some((_, Err(CommandError::NoSpace)))
                if self.mix.room != Room::Ample && request.intent == Intent::Zero && is_layered => {
            }
            Some((_, Err(CommandError::Unreadable))) if cluster.ledger.may_have_lost_blocks => {}
            Some((_, Err(_))) if cluster.forger.is_none() => {
                panic!("an error reached a guest: {request}")
            }
            _ => {}
        }
        if let Some(guest) = guest {
            guest.outstanding -= 1;
        }
    }

    /// A guest that has just connected is quick to look at what its predecessor left.
    pub fn changed(&mut self, cluster: &mut Cluster, connection: Connection) {
        self.read_if_snapshot(cluster, connection);
        let holds = |volume: &Volume| volume.guests.iter().any(|it| it.connection == connection);
        let Some(volume) = self.volumes.iter().position(holds) else { return };
        if cluster.has_room(connection) {
            let chunk = self.dice.among(0..=self.mix.chunks - 1);
            cluster.submit(connection, Intent::Read, self.window(chunk));
            let guests = &mut self.volumes[volume].guests;
            guests
                .iter_mut()
                .filter(|it| it.connection == connection)
                .for_each(|it| it.outstanding += 1);
        }
    }

    pub fn any_volume(&mut self) -> String {
        let volume = self.dice.below(self.volumes.len());
        self.volumes[volume].name.clone()
    }

    /// Abandons a volume, and returns the orders that delete it and make its successor.
    pub fn replace_volume(&mut self, cluster: &mut Cluster) -> Vec<Order> {
        let at = self.dice.below(self.volumes.len());
        self.replace_volume_at(cluster, at)
    }

    /// The same for every volume.
    pub fn replace_volumes(&mut self, cluster: &mut Cluster) -> Vec<Order> {
        (0..self.volumes.len()).flat_map(|at| self.replace_volume_at(cluster, at)).collect()
    }

    /// The same for the volume with this name, if the guests use it.
    pub fn replace(&mut self, cluster: &mut Cluster, name: &str) -> Vec<Order> {
        let at = self.volumes.iter().position(|volume| volume.name == name);
        at.map(|at| self.replace_volume_at(cluster, at)).unwrap_or_default()
    }

    /// Whether the disks were meant to be small, and one has only what it holds back from tenants.
    pub fn is_out_of_room(&self, cluster: &Cluster) -> bool {
        let mut stores = cluster.nodes().filter_map(|id| Some(cluster.node(id)?.store()));
        self.mix.room != Room::Ample
            && stores.any(|store| store.free_segments() <= store.capacity_segments() / 32 + 1)
    }

    fn replace_volume_at(&mut self, cluster: &mut Cluster, at: usize) -> Vec<Order> {
        let (new, create) = self.new_volume();
        vec![create, self.abandon(cluster, at, new)]
    }

    /// Puts `new` in the place of a volume, and returns the order that deletes that one.
    fn abandon(&mut self, cluster: &mut Cluster, at: usize, new: Volume) -> Order {
        let old = std::mem::replace(&mut self.volumes[at], new);
        for Guest { connection, .. } in old.guests {
            if cluster.is_running(cluster.gateway_of(connection)) {
                cluster.hang_up(connection);
            }
        }
        Order::Volume { name: old.name, order: VolumeOrder::Delete }
    }

    /// The sectors that guests use in and just after each chunk.
    pub fn windows(&self) -> impl Iterator<Item = Range<u64>> {
        (0..self.mix.chunks).map(|chunk| self.window(chunk))
    }

    pub fn whole_volume(&self) -> Range<u64> {
        0..self.mix.chunks * CHUNK_SECTORS
    }

    /// For when every connection has been closed.
    pub fn forget_guests(&mut self) {
        self.volumes.iter_mut().for_each(|volume| volume.guests.clear());
    }

    /// A coin toss.
    pub fn chance(&mut self, probability: f64) -> bool {
        self.dice.chance(probability)
    }

    pub fn names(&self) -> Vec<String> {
        self.volumes.iter().map(|volume| volume.name.clone()).collect()
    }

    pub fn uses(&self, name: &str) -> bool {
        self.volumes.iter().any(|volume| volume.name == name)
    }

    fn new_volume(&mut self) -> (Volume, Order) {
        self.made += 1;
        let name = format!("volume-{}", self.made);
        let (size, shared) = (self.mix.chunks * CHUNK_SIZE, self.dice.chance(self.mix.shared));
        let order = Order::CreateVolumes(vec![NewVolume { name: name.clone(), size, shared }]);
        (Volume { name, guests: Vec::new(), trims: Vec::new() }, order)
    }

    fn manage_connections(&mut self, cluster: &mut Cluster, volume: usize) {
        let Volume { name, guests, .. } = &mut self.volumes[volume];
        if self.dice.chance(self.mix.churn)
            && let Some(guest) = self.dice.pick_from(guests.iter())
            && cluster.is_running(cluster.gateway_of(guest.connection))
        {
            match guest.connection.0 % 3 {
                0 => cluster.break_off(guest.connection),
                _ => cluster.hang_up(guest.connection),
            }
        }
        let is_live = |state: &_| matches!(state, ConnectionState::Opening | ConnectionState::Open);
        guests.retain(|guest| is_live(cluster.state_of(guest.connection)));
        let is_served =
            guests.iter().any(|it| it.outstanding == 0 && cluster.has_room(it.connection));
        let eagerness = if guests.is_empty() {
            1.0
        } else if is_served {
            0.05
        } else {
            0.3
        };
        let id = gateway(self.dice.below(self.mix.spec.gateways as usize).exact::<u32>());
        let there = guests
            .iter()
            .filter(|it| cluster.gateway_of(it.connection).number == id.number)
            .count();
        if self.dice.chance(eagerness)
            && guests.len() < MAX_CONNECTIONS
            && there < 2
            && cluster.is_running(id)
            && !self.archive.is_rolling_back(name)
            && let Some(id) = cluster.lane_for(id, name)
        {
            guests.push(Guest { connection: cluster.reconnect(id, name), outstanding: 0 });
        }
    }

    fn request(&mut self, cluster: &mut Cluster, volume: usize, chunk: u64) {
        let (intent, sectors) = self.draw_request(chunk);
        let Volume { guests, trims, .. } = &mut self.volumes[volume];
        trims.retain(|(_, number)| cluster.history.request(*number).answer.is_none());
        let unanswered = trims.iter().filter(|(other, _)| *other == chunk).count();
        if intent == Intent::Zero && unanswered >= MAX_UNANSWERED_TRIMS {
            return;
        }
        let guests = guests.iter_mut();
        let ready =
            guests.filter(|it| it.outstanding < MAX_OUTSTANDING && cluster.has_room(it.connection));
        if let Some(guest) = self.dice.pick_from(ready) {
            guest.outstanding += 1;
            let number = cluster.submit(guest.connection, intent, sectors);
            trims.extend((intent == Intent::Zero).then_some((chunk, number)));
        }
    }

    fn draw_request(&mut self, chunk: u64) -> (Intent, Range<u64>) {
        let window = self.window(chunk);
        let block =
            (chunk + 1) * CHUNK_SECTORS - self.dice.among(1..=self.mix.window) * BLOCK_SECTORS;
        let block = block..block + BLOCK_SECTORS;
        match self.dice.weighted(&self.mix.shapes).expect("some shape has weight") {
            Shape::ReadBlock => (Intent::Read, block),
            Shape::WriteBlock => (Intent::Write, block),
            Shape::ZeroBlock => (Intent::Zero, block),
            Shape::WriteSectors => (Intent::Write, self.run_within(block)),
            Shape::ReadRun => (Intent::Read, self.run_within(window)),
            Shape::WriteRun => (Intent::Write, self.run_within(window)),
            Shape::ZeroRun => (Intent::Zero, self.run_within(window)),
            Shape::ZeroChunk => (Intent::Zero, chunk * CHUNK_SECTORS..(chunk + 1) * CHUNK_SECTORS),
        }
    }

    fn run_within(&mut self, range: Range<u64>) -> Range<u64> {
        let [one, other] = [(); 2].map(|()| self.dice.among(range.start..=range.end - 1));
        one.min(other)..one.max(other) + 1
    }

    fn window(&self, chunk: u64) -> Range<u64> {
        let border = (chunk + 1) * CHUNK_SECTORS;
        let end = (border + BLOCK_SECTORS).min(self.mix.chunks * CHUNK_SECTORS);
        border - self.mix.window * BLOCK_SECTORS..end
    }
}
