//! The rival write path: every block is written once, to a new place, and a cleaner makes room.
//!
//! It is built only far enough to be measured, and is given every advantage: its whole map is in
//! memory and never written out, and it has no logs, trims or defence against damage.

use std::collections::{BTreeMap, VecDeque};

use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS, Span};
use ballast_store::ReadId;
use ballast_store::device::{Device, Io, IoClass, IoId, IoOp};
use ballast_wire::{Blocks, Checksum};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::disk::Disk;
use crate::engine::{Engine, key};

const SEGMENT: u32 = 1024;
/// A segment ends with its sequence number and the owner and checksum of each of its blocks.
const SUMMARY: u32 = 3;
const ROOM: u32 = SEGMENT - SUMMARY;
const NOBODY: u32 = u32::MAX;
/// The cleaner starts below so many free segments, and clients wait below a quarter of them.
const RESERVE: usize = 16;
const CLEAN_BLOCKS: u32 = 32;
static HEADER: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

struct Block {
    owner: u32,
    sum: Checksum,
    bytes: Bytes,
    /// Where the cleaner found it.
    from: Option<u32>,
    ends_request: bool,
}

enum Purpose {
    Append { first: u32, count: u32, requests: usize, is_cleaning: bool },
    Read { id: ReadId, at: usize },
    Clean { first: u32 },
    Summary,
}

struct Read {
    chunk: u32,
    blocks: Blocks,
    data: Vec<Bytes>,
    in_flight: usize,
}

#[derive(Default)]
pub struct AppendOnly {
    places: Vec<u32>,
    sums: Vec<Checksum>,
    owners: Vec<u32>,
    live: Vec<u32>,
    free: VecDeque<u32>,
    head: u32,
    sealed: u64,
    written: VecDeque<Block>,
    moved: VecDeque<Block>,
    unwritten: FxHashMap<u32, Bytes>,
    /// The next block to read of the segment being cleaned.
    victim: Option<u32>,
    appends: usize,
    cleaning: usize,
    /// Blocks that the cleaner may read, earned by clients' writes.
    credit: f64,
    durable: usize,
    reads: BTreeMap<ReadId, Read>,
    done: VecDeque<(ReadId, Blocks)>,
    ready: VecDeque<Io>,
    purposes: FxHashMap<IoId, Purpose>,
    issued: u64,
}

fn offset(place: u32) -> u64 {
    u64::from(place) * BLOCK_SIZE as u64
}

impl AppendOnly {
    pub fn new(size: u64, chunks: u32) -> Self {
        let blocks = chunks as usize * usize::from(CHUNK_BLOCKS);
        let segments = (size / offset(SEGMENT)) as u32;
        Self {
            places: vec![NOBODY; blocks],
            sums: vec![Checksum::HOLE; blocks],
            owners: vec![NOBODY; (segments * SEGMENT) as usize],
            live: vec![0; segments as usize],
            free: (1..segments).collect(),
            ..Self::default()
        }
    }

    fn issue(&mut self, purpose: Purpose, op: IoOp) {
        self.issued += 1;
        self.purposes.insert(IoId(self.issued), purpose);
        self.ready.push_back(Io { id: IoId(self.issued), class: IoClass::Journal, op });
    }

    /// A header and up to 64 blocks, in one durable write.
    fn append(&mut self, is_cleaning: bool) {
        if self.head % SEGMENT + 2 > ROOM {
            self.seal();
        }
        let first = self.head + 1;
        self.head += 1;
        let (mut parts, mut requests) = (vec![Bytes::from_static(&HEADER)], 0);
        while parts.len() <= 64
            && self.head % SEGMENT < ROOM
            && let Some(block) =
                if is_cleaning { &mut self.moved } else { &mut self.written }.pop_front()
        {
            if block.from.is_none_or(|from| self.places[block.owner as usize] == from) {
                requests += usize::from(block.ends_request);
                self.unwritten.insert(self.head, block.bytes.clone());
                self.assign(block.owner, self.head, block.sum);
                self.head += 1;
                parts.push(block.bytes);
            }
        }
        let count = self.head - first;
        *(if is_cleaning { &mut self.cleaning } else { &mut self.appends }) += 1;
        if !is_cleaning {
            self.earn(count + 1);
        }
        let op = IoOp::Write { offset: offset(first - 1), parts, durable: true };
        self.issue(Purpose::Append { first, count, requests, is_cleaning }, op);
    }

    /// Cleaning keeps step with writing, a little faster than is needed to break even.
    fn earn(&mut self, blocks: u32) {
        if let Some(victim) = self.victim {
            let live = self.live[(victim / SEGMENT) as usize];
            let unread = (ROOM - victim % SEGMENT).max(1);
            let dead = (1.0 - f64::from(live) / f64::from(unread)).max(0.05);
            self.credit += 1.2 * f64::from(blocks) / dead;
        }
    }

    fn assign(&mut self, owner: u32, place: u32, sum: Checksum) {
        let old = std::mem::replace(&mut self.places[owner as usize], place);
        if old != NOBODY {
            self.owners[old as usize] = NOBODY;
            self.live[(old / SEGMENT) as usize] -= 1;
        }
        (self.owners[place as usize], self.sums[owner as usize]) = (owner, sum);
        self.live[(place / SEGMENT) as usize] += 1;
    }

    fn seal(&mut self) {
        let start = self.head / SEGMENT * SEGMENT;
        self.sealed += 1;
        let mut summary = self.sealed.to_le_bytes().to_vec();
        for &owner in &self.owners[start as usize..][..ROOM as usize] {
            summary.extend(owner.to_le_bytes());
            summary.extend(self.sums.get(owner as usize).map_or(0, |sum| sum.0).to_le_bytes());
        }
        summary.resize(offset(SUMMARY) as usize, 0);
        let parts = vec![summary.into()];
        self.issue(
            Purpose::Summary,
            IoOp::Write { offset: offset(start + ROOM), parts, durable: true },
        );
        self.head = self.free.pop_front().expect("the cleaner keeps up") * SEGMENT;
    }

    fn clean(&mut self) {
        if self.cleaning > 0 {
            return;
        }
        if !self.moved.is_empty() {
            return self.append(true);
        }
        if let Some(end) = self.victim.take_if(|next| *next % SEGMENT == ROOM) {
            self.free.push_back(end / SEGMENT);
        }
        if self.victim.is_none() && self.free.len() < RESERVE {
            let used = (0..self.live.len() as u32)
                .filter(|segment| *segment != self.head / SEGMENT && !self.free.contains(segment));
            self.victim =
                used.min_by_key(|segment| self.live[*segment as usize]).map(|s| s * SEGMENT);
        }
        let is_due = self.credit >= CLEAN_BLOCKS.into() || self.free.len() < RESERVE / 2;
        let Some(first) = self.victim.filter(|_| is_due) else { return };
        let count = CLEAN_BLOCKS.min(ROOM - first % SEGMENT);
        self.victim = Some(first + count);
        self.credit = (self.credit - f64::from(count)).clamp(0.0, 256.0);
        if self.owners[first as usize..][..count as usize].iter().all(|owner| *owner == NOBODY) {
            return self.clean();
        }
        self.cleaning += 1;
        let op = IoOp::Read { offset: offset(first), len: offset(count) as usize };
        self.issue(Purpose::Clean { first }, op);
    }

    fn finish(&mut self, id: ReadId) {
        if self.reads[&id].in_flight == 0 {
            let Read { chunk, mut blocks, data, .. } = self.reads.remove(&id).expect("just seen");
            blocks.data = data.concat().into();
            assert!(blocks.verify(key(chunk)));
            self.done.push_back((id, blocks));
        }
    }
}

impl Engine for AppendOnly {
    fn write(&mut self, chunk: u32, blocks: Blocks) {
        let data = Bytes::copy_from_slice(&blocks.data);
        for (at, &sum) in blocks.sums.iter().enumerate() {
            let owner = chunk * u32::from(CHUNK_BLOCKS) + u32::from(blocks.first) + at as u32;
            let bytes = data.slice(at * BLOCK_SIZE..(at + 1) * BLOCK_SIZE);
            let ends_request = at + 1 == blocks.sums.len();
            self.written.push_back(Block { owner, sum, bytes, from: None, ends_request });
        }
    }

    fn poll_write(&mut self) -> bool {
        self.durable.checked_sub(1).map(|left| self.durable = left).is_some()
    }

    fn read(&mut self, id: ReadId, chunk: u32, span: Span) {
        let first = chunk as usize * usize::from(CHUNK_BLOCKS) + usize::from(span.first);
        let owners = first..first + usize::from(span.count);
        let blocks = Blocks {
            first: span.first,
            sums: self.sums[owners.clone()].into(),
            data: Bytes::new(),
        };
        let mut read = Read { chunk, blocks, data: Vec::new(), in_flight: 0 };
        let places = self.places[owners].to_vec();
        let in_memory: Vec<_> =
            places.iter().map(|place| (*place, self.unwritten.get(place).cloned())).collect();
        for run in in_memory.chunk_by(|a, b| a.0 + 1 == b.0 && a.1.is_none() && b.1.is_none()) {
            if run[0].1.is_none() {
                let op = IoOp::Read { offset: offset(run[0].0), len: run.len() * BLOCK_SIZE };
                self.issue(Purpose::Read { id, at: read.data.len() }, op);
                read.in_flight += 1;
            }
            read.data.push(run[0].1.clone().unwrap_or_default());
        }
        self.reads.insert(id, read);
        self.finish(id);
    }

    fn poll_read(&mut self) -> Option<(ReadId, Blocks)> {
        self.done.pop_front()
    }

    fn poll_io(&mut self) -> Option<Io> {
        if self.ready.is_empty() {
            if !self.written.is_empty() && self.appends < 4 && self.free.len() > RESERVE / 4 {
                self.append(false);
            }
            self.clean();
        }
        self.ready.pop_front()
    }

    fn handle_io(&mut self, id: IoId, bytes: Bytes) {
        match self.purposes.remove(&id).expect("it was issued") {
            Purpose::Append { first, count, requests, is_cleaning } => {
                (first..first + count).for_each(|place| drop(self.unwritten.remove(&place)));
                *(if is_cleaning { &mut self.cleaning } else { &mut self.appends }) -= 1;
                self.durable += requests;
            }
            Purpose::Read { id, at } => {
                let read = self.reads.get_mut(&id).expect("it is waiting");
                (read.data[at], read.in_flight) = (bytes, read.in_flight - 1);
                self.finish(id);
            }
            Purpose::Clean { first } => {
                self.cleaning -= 1;
                for (block, from) in bytes.chunks(BLOCK_SIZE).zip(first..) {
                    let owner = self.owners[from as usize];
                    if let Some(&sum) = self.sums.get(owner as usize) {
                        let (bytes, from) = (bytes.slice_ref(block), Some(from));
                        self.moved.push_back(Block {
                            owner,
                            sum,
                            bytes,
                            from,
                            ends_request: false,
                        });
                    }
                }
            }
            Purpose::Summary => {}
        }
    }

    /// Rebuilds the map from the summaries. The open segment's few batches are left out.
    fn recover(&mut self, disk: &mut Disk) {
        let read = |segment| {
            (
                disk.read(offset(segment * SEGMENT + ROOM), offset(SUMMARY) as usize)
                    .expect("it reads"),
                segment,
            )
        };
        let mut summaries: Vec<_> = (0..self.live.len() as u32).map(read).collect();
        summaries.sort_by_key(|(bytes, _)| u64::from_le_bytes(*bytes.first_chunk().expect("long")));
        *self = Self::new(disk.size(), (self.places.len() / usize::from(CHUNK_BLOCKS)) as u32);
        for (bytes, segment) in summaries {
            for (entry, place) in
                bytes[8..].chunks_exact(12).take(ROOM as usize).zip(segment * SEGMENT..)
            {
                let owner = u32::from_le_bytes(*entry.first_chunk().expect("twelve bytes"));
                let sum = Checksum(u64::from_le_bytes(*entry.last_chunk().expect("twelve bytes")));
                if sum.has_bytes() {
                    self.assign(owner, place, sum);
                }
            }
        }
        let bytes = size_of_val(&self.places[..]) + size_of_val(&self.sums[..]);
        println!("map: {} MiB", bytes >> 20);
    }
}
