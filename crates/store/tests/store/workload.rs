//! Random changes, reads and completions, made to the store and to the model alike.

use std::collections::{BTreeMap, VecDeque};

use ballast_map::{ChunkKey, Epoch, GatewayId, GroupId, Incarnation, Span, VolumeId, VolumeSet};
use ballast_store::device::IoId;
use ballast_store::testing::SimDisk;
use ballast_store::{Config, Log, ReadId, Segment, Ticket, Want};
use ballast_wire::{Blocks, Checksum, CopyState, Op, Position, RequestId, Requests};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::model::{Model, WINDOW};
use crate::rig::{Rig, SECRET, blocks};

pub struct Workload {
    pub rig: Rig,
    pub rng: StdRng,
    pub model: Model,
    /// What a crash may leave: from the last state known to be durable on, each with the ticket
    /// of the change that made it. A commit has none.
    pub history: VecDeque<(Option<Ticket>, Model)>,
    reads: BTreeMap<ReadId, (ChunkKey, Want, Vec<Checksum>)>,
    /// How often a step completes an operation. When it is low, work piles up.
    disk_speed: f64,
    /// An operation that the disk is sitting on.
    straggler: Option<IoId>,
    is_damage_allowed: bool,
    tags: u64,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let loose_checksums = *[0, 24, 1000].choose(&mut rng).unwrap();
        let config = Config { loose_checksums, ..Config::tiny() };
        // Fewer than the sixteen that the workload uses.
        let size = config.disk_bytes_for(*[5, 12].choose(&mut rng).unwrap());
        let sector_size = *[512, 4096].choose(&mut rng).unwrap();
        let rig = Rig::on(SimDisk::with_sectors(size, sector_size), config);
        let disk_speed = *[0.3, 0.55, 0.7, 0.85].choose(&mut rng).unwrap();
        let (model, reads) = (Model::default(), BTreeMap::new());
        let history = [(None, model.clone())].into();
        Self {
            rig,
            rng,
            model,
            history,
            reads,
            disk_speed,
            straggler: None,
            is_damage_allowed: false,
            tags: 0,
        }
    }

    /// Carries on from a store that has been opened again.
    pub fn resume(&mut self, rig: Rig, model: Model) {
        self.history = [(None, model.clone())].into();
        self.reads.clear();
        (self.rig, self.model) = (rig, model);
    }

    pub fn allow_damage(&mut self) {
        self.is_damage_allowed = true;
    }

    pub fn steps(&mut self, count: usize) {
        (0..count).for_each(|_| _ = self.step());
    }

    /// Says whether it did anything to the disk.
    pub fn step(&mut self) -> bool {
        let in_flight = self.rig.disk.in_flight().len();
        let chosen = self.rig.disk.in_flight().choose(&mut self.rng);
        if self.rng.random_bool(0.01) {
            self.straggler = chosen.filter(|_| self.straggler.is_none());
        }
        let completed =
            chosen.filter(|_| chosen != self.straggler && self.rng.random_bool(self.disk_speed));
        match completed {
            Some(id) => self.rig.complete(id),
            None if self.rng.random_bool(0.2) => self.read(),
            None => {
                let ticket = self.change();
                self.history.push_back((ticket, self.model.clone()));
            }
        }
        if self.rng.random_bool(0.7) {
            self.rig.submit();
        }
        self.check();
        completed.is_some() || self.rig.disk.in_flight().len() != in_flight
    }

    fn check(&mut self) {
        let store = &mut self.rig.store;
        assert!(!store.is_faulty());
        let segments = self.model.chunks.keys().flat_map(|&key| store.segments(key));
        let stored = segments.filter(|segment| *segment == Segment::Stored).count();
        let least = stored.min(store.capacity_segments() as usize);
        assert!((least..=stored + self.model.claims()).contains(&(store.used_segments() as usize)));
        while let Some((id, blocks)) = store.poll_read() {
            let (key, want, expected) = self.reads.remove(&id).unwrap();
            assert_eq!(blocks.sums.len(), expected.len());
            for (&got, sum) in blocks.sums.iter().zip(expected) {
                assert!(got == sum || self.is_damage_allowed && got == Checksum::DAMAGED);
            }
            assert!(if want == Want::Data {
                blocks.verify(&SECRET, key)
            } else {
                blocks.data.is_empty()
            });
        }
        let is_durable =
            |(ticket, _): &(Option<_>, _)| ticket.is_some_and(|t| t <= store.durable());
        self.history.drain(..self.history.iter().rposition(is_durable).unwrap_or(0));
    }

    fn read(&mut self) {
        let (key, span, id) = (self.key(), self.span(), ReadId(self.tag()));
        let want =
            *[Want::Data, Want::Data, Want::Sums, Want::Verified].choose(&mut self.rng).unwrap();
        self.reads.insert(id, (key, want, self.model.sums(key, span)));
        self.rig.store.read(id, key, span, want);
    }

    fn change(&mut self) -> Option<Ticket> {
        let key = self.key();
        let group = key.group(self.model.group_bits);
        let Some(log) = self.model.logs.get(&group) else { return Some(self.reset(group)) };
        let sequence = self.rng.random_range(log.commit.sequence..=log.last().sequence);
        let is_over_budget = self.rig.store.tail_bytes() > self.rig.store.tail_budget() * 3 / 4;
        match self.rng.random_range(0..100) {
            0..40 if !is_over_budget => self.append(group, key),
            0..65 => {
                self.model.commit(group, sequence);
                self.rig.store.commit(group, sequence);
                None
            }
            65..67 => {
                let tail = &mut self.model.logs.get_mut(&group).unwrap().tail;
                tail.retain(|entry| entry.position.sequence <= sequence);
                Some(self.rig.store.truncate(group, sequence))
            }
            67..82 => self.patch(key),
            82..88 => self.set_version(key),
            _ => self.rare_change(group, key),
        }
    }

    fn rare_change(&mut self, group: GroupId, key: ChunkKey) -> Option<Ticket> {
        let (tag, state) = (self.tag(), self.state());
        let (store, model) = (&mut self.rig.store, &mut self.model);
        match self.rng.random_range(0..24) {
            0..8 => {
                model.set_state(group, state);
                return Some(store.set_state(group, state));
            }
            8 => return Some(self.reset(group)),
            9 if tag % 3 == 0 => {
                model.remove(group);
                return Some(store.remove(group));
            }
            10 if model.group_bits < 3 => {
                model.split();
                return Some(store.split(model.group_bits));
            }
            11 => {
                let mut deleted = VolumeSet::default();
                deleted.insert(key.volume);
                let count = model.chunks.len();
                let purged = store.purge(&deleted, 1);
                model.chunks.retain(|at, _| {
                    at.volume != key.volume || store.version(*at) != Position::ZERO
                });
                assert_eq!(purged, count - model.chunks.len());
            }
            12 => {
                model.incarnation = Incarnation(tag);
                return Some(store.set_incarnation(model.incarnation));
            }
            13 => store.checkpoint(),
            14 => {
                let repaired = store.poll_scrub().map_or(0, |found| found.repaired);
                assert!(repaired == 0 || self.is_damage_allowed);
                store.scrub_metadata();
            }
            15..19 => _ = store.reclaim(),
            _ => return Some(store.sync()),
        }
        None
    }

    fn reset(&mut self, group: GroupId) -> Ticket {
        let commit = Position { interval: Epoch(1), sequence: self.tag() };
        let (state, requests) = (self.state(), Requests::default());
        let log = Log {
            reach: None,
            state,
            commit,
            tail: VecDeque::new(),
            requests: requests.clone(),
            is_suspect: false,
            has_damage: false,
            disputes: Vec::new(),
            kept: Vec::new(),
            gaps: Default::default(),
            lacks: None,
        };
        self.model.logs.insert(group, log);
        self.model.set_state(group, state);
        self.rig.store.reset(group, state, commit, requests)
    }

    fn append(&mut self, group: GroupId, key: ChunkKey) -> Option<Ticket> {
        let op = match self.rng.random_range(0..40) {
            0 => Op::Zero(Span::WHOLE),
            1 => Op::Zero(self.segment()),
            2 if is_masked(key) => Op::Mask(self.segment()),
            2..5 if is_masked(key) => Op::Mask(self.span()),
            2..5 => Op::Zero(self.span()),
            5..7 => Op::Noop,
            _ => Op::Write(blocks(key, self.span(), self.tag())),
        };
        let needed = self.rig.store.segments_needed(key, &op).count();
        let fits = self.has_room_for(key, needed) || needed == 0 && !matches!(op, Op::Mask(_));
        if let Op::Write(blocks) = &op {
            let mixed = self.model.mixed_segments();
            let new = blocks.span().segments().filter(|(at, _)| !mixed.contains(&(key, *at)));
            assert!(needed <= new.count(), "an overwrite takes no space");
        }
        let mut entry = self.rig.next_entry(group, key, op);
        let (gateway, number) = (GatewayId { number: key.index, lane: 0 }, self.tag());
        let settled = number.saturating_sub(20);
        entry.request = Some(RequestId {
            gateway,
            incarnation: Incarnation(1),
            number,
            settled,
            since: number,
        });
        let ticket = self.rig.store.append(group, entry.clone()).ok();
        assert_eq!(ticket.is_some(), fits);
        self.model.logs.get_mut(&group).unwrap().tail.extend(ticket.map(|_| entry));
        ticket
    }

    fn patch(&mut self, key: ChunkKey) -> Option<Ticket> {
        let mut patch = blocks(key, self.span(), self.tag());
        let mut data = Vec::new();
        for (sum, bytes) in patch.sums.iter_mut().zip(patch.data.chunks(4096)) {
            match self.rng.random_range(0..20) {
                0 if is_masked(key) => *sum = Checksum::ZEROED,
                0 | 1 => *sum = Checksum::HOLE,
                2 => *sum = Checksum::DAMAGED,
                _ => data.extend_from_slice(bytes),
            }
        }
        let patch = Blocks { data: data.into(), ..patch };
        let needed = self.rig.store.segments_needed_to_patch(key, &patch).count();
        let fits = needed <= self.unused_segments();
        if fits {
            self.model.patch(key, &patch);
        }
        let ticket = self.rig.store.patch(key, patch).ok();
        assert_eq!(ticket.is_some(), fits);
        ticket
    }

    fn set_version(&mut self, key: ChunkKey) -> Option<Ticket> {
        let version = match self.rng.random_range(0..8) {
            0 => Position::ZERO,
            1..5 => Position::UNSYNCED,
            _ => Position { interval: Epoch(1), sequence: self.tag() },
        };
        let fits = version == Position::ZERO || self.has_room_for(key, 0);
        let ticket = self.rig.store.set_version(key, version).ok();
        assert_eq!(ticket.is_some(), fits);
        if fits {
            self.model.set_version(key, version);
        }
        ticket
    }

    fn has_room_for(&self, key: ChunkKey, segments: usize) -> bool {
        let (chunks, capacity) = (&self.model.chunks, self.rig.store.capacity_segments() as usize);
        segments <= self.unused_segments() && (chunks.contains_key(&key) || chunks.len() < capacity)
    }

    fn unused_segments(&self) -> usize {
        (self.rig.store.capacity_segments() - self.rig.store.used_segments()) as usize
    }

    fn segment(&mut self) -> Span {
        Span { first: WINDOW.first + 64 * self.rng.random_range(0..2), count: 64 }
    }

    /// One of eight.
    fn key(&mut self) -> ChunkKey {
        ChunkKey::new(VolumeId(self.rng.random_range(1..3)), self.rng.random_range(0..4))
    }

    fn span(&mut self) -> Span {
        if self.rng.random_bool(0.05) {
            return self.segment();
        }
        let most = *[1, 1, 1, 1, 1, 3, 3, 3, 8, 64].choose(&mut self.rng).unwrap();
        let count = self.rng.random_range(1..=most);
        // Near the middle, so that changes often meet.
        let middle = WINDOW.first + WINDOW.count / 2;
        let reach = count.max(16);
        Span { first: self.rng.random_range(middle - reach..=middle + reach - count), count }
    }

    fn state(&mut self) -> CopyState {
        *[CopyState::Complete, CopyState::Incomplete].choose(&mut self.rng).unwrap()
    }

    fn tag(&mut self) -> u64 {
        self.tags += 1;
        self.tags
    }
}

/// Whether its blocks are zeroed rather than trimmed, as those of an upper layer are.
fn is_masked(key: ChunkKey) -> bool {
    key.volume == VolumeId(2)
}
