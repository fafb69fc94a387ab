//! What gateways and nodes tell each other in order to share disks fairly.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{CHUNK_BLOCKS, Time, VolumeId};
use serde::{Deserialize, Serialize};

use crate::MAX_BLOCKS;
use crate::client::{Action, Write};

/// The weight of a volume that has not been given one.
pub const DEFAULT_WEIGHT: u16 = 100;
/// The greatest weight that counts.
pub const MAX_WEIGHT: u16 = 10_000;
/// What starting an operation costs, in blocks.
const OVERHEAD: u32 = 2;
/// Commands are never cut into pieces of fewer blocks than this.
const MIN_PIECE_BLOCKS: u16 = 4;
/// The cost of the smallest piece. Anything that costs no more is small.
pub const SMALL_COST: u32 = MIN_PIECE_BLOCKS as u32 + OVERHEAD;
/// Trimming or listing this many blocks costs about as much as moving one.
const BLOCKS_PER_NOTE: usize = 16;
const MEMORY: Duration = Duration::from_millis(50);
/// The time over which floods are given equal totals.
pub const LONG_MEMORY: Duration = Duration::from_secs(1);

/// A disk's time for an operation on so many blocks, counted in blocks.
pub fn cost(blocks: usize) -> u32 {
    u32::try_from(blocks).unwrap_or(u32::MAX).saturating_add(OVERHEAD)
}

/// The part of a volume's use of the cluster that still counts after so long.
pub fn remembered(elapsed: Duration) -> f64 {
    fading(elapsed, MEMORY)
}

/// What is left after `elapsed` of something that fades with the time constant `memory`.
pub fn fading(elapsed: Duration, memory: Duration) -> f64 {
    // The first terms of e to the x, which are quicker and close enough.
    let x = elapsed.div_duration_f64(memory);
    (1.0 + x * (1.0 + x * (0.5 + x / 6.0))).recip()
}

/// The most blocks that an operation of this cost can move.
pub fn blocks_for(cost: f64) -> usize {
    usize::from((cost - f64::from(OVERHEAD)).clamped::<u16>())
}

/// A volume's claim on a disk that it contends for, against other volumes'. Zero is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Weight(pub u16);

impl Weight {
    /// From 1 to [`MAX_WEIGHT`].
    pub fn get(self) -> u16 {
        if self.0 == 0 { DEFAULT_WEIGHT } else { self.0.min(MAX_WEIGHT) }
    }

    /// Against the default.
    fn part(self) -> f64 {
        f64::from(self.get()) / f64::from(DEFAULT_WEIGHT)
    }
}

/// Where a request stands in the sharing of a node. Its gateway decides.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Its volume is not flooding. It is never held back, and floods give way to it.
    #[default]
    Quiet,
    /// Its volume is flooding, but has not yet gone beyond its usual load. It is never held back.
    Usual,
    /// It waits for credit at its gateway, and for its turn at the node.
    Excess,
}

/// What a request says of its volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    /// As the volume's grant has it.
    pub weight: Weight,
    /// Whether the request may be held back.
    pub class: Class,
    /// The cost of what it has lately sent to all nodes, each part as far as it is [`remembered`].
    pub used: u16,
    /// The same with a [`LONG_MEMORY`].
    pub long_used: u32,
    /// How long requests and answers have lately spent between the gateway and this node.
    pub transit_us: u16,
    /// How much longer that is than between the gateway and the quickest node.
    pub queued_us: u32,
    /// The cost of what it has outstanding at all nodes.
    pub outstanding: u32,
    /// Whether some node has named it a window.
    pub has_window: bool,
}

impl Demand {
    /// Its volume's claim on an overloaded node.
    pub fn claim(self) -> Claim {
        let rank = f64::from(self.long_used) / self.weight.part();
        Claim { weight: self.weight, rank: rank.clamped() }
    }
}

/// What decides a volume's window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// As the volume's grant has it.
    pub weight: Weight,
    /// What it has used within the [`LONG_MEMORY`], scaled to the default weight.
    pub rank: u32,
}

impl Claim {
    /// How many times as wide, or as narrow, its use can make a volume's window.
    const MAX_CORRECTION: f64 = 4.0;

    /// Its window, against that of a volume of the default weight and the `usual_rank`.
    ///
    /// Equal windows would not be equal shares: a volume gets less for its window the more of its chunks
    /// are on the busiest node, and could never make up for a moment in which it got little.
    pub fn part(self, usual_rank: u32) -> f64 {
        let shortfall = (f64::from(usual_rank) + 1.0) / (f64::from(self.rank) + 1.0);
        let correction = (shortfall * shortfall) * (shortfall * shortfall);
        self.weight.part() * correction.clamp(Self::MAX_CORRECTION.recip(), Self::MAX_CORRECTION)
    }
}

/// The windows that a node with a standing queue gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allotment {
    /// In 256ths, since among heavy weights it is small.
    window: u32,
    usual_rank: u32,
}

impl Allotment {
    const STEPS: f64 = 256.0;

    /// A volume of the default weight and the `usual_rank` is to have this `window`, in the units of [`cost`].
    pub fn new(window: f64, usual_rank: f64) -> Self {
        Self { window: (window * Self::STEPS).clamped(), usual_rank: usual_rank.clamped() }
    }

    /// The most that a volume may have outstanding in the whole cluster.
    pub fn window_for(self, claim: Claim) -> u32 {
        (f64::from(self.window) / Self::STEPS * claim.part(self.usual_rank)).clamped()
    }
}

/// A sum of work that is under way, from which work that has stalled drops out.
#[derive(Debug, Default)]
pub struct Outstanding {
    newer: u32,
    older: u32,
    generation: u32,
    aged: Time,
}

/// When some work joined an [`Outstanding`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp(u32);

impl Outstanding {
    /// All that has been added, and has neither been removed nor aged twice.
    pub fn total(&self) -> u32 {
        self.newer + self.older
    }

    /// Work has begun.
    pub fn add(&mut self, amount: u32) -> Stamp {
        self.newer += amount;
        Stamp(self.generation)
    }

    /// It has ended.
    pub fn remove(&mut self, stamp: Stamp, amount: u32) {
        match self.generation.wrapping_sub(stamp.0) {
            0 => self.newer = self.newer.saturating_sub(amount),
            1 => self.older = self.older.saturating_sub(amount),
            _ => {}
        }
    }

    /// Whether work that began then is still in the sum.
    pub fn counts(&self, stamp: Stamp) -> bool {
        self.generation.wrapping_sub(stamp.0) < 2
    }

    /// Ages all work, but no more than once in `period`.
    pub fn age(&mut self, now: Time, period: Duration) {
        if now >= self.next_ageing(period) {
            self.older = std::mem::take(&mut self.newer);
            (self.generation, self.aged) = (self.generation.wrapping_add(1), now);
        }
    }

    /// When [`Outstanding::age`] will next do anything.
    pub fn next_ageing(&self, period: Duration) -> Time {
        self.aged + period
    }
}

/// What a node lets a flood send it, and any volume send the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    cost: u16,
    piece_blocks: u16,
    /// The most that the volume may have outstanding at all nodes. Nothing unless the request met a standing queue.
    pub window: Option<u32>,
}

impl Credit {
    /// What a volume has until a node says otherwise. It is little, in case others would feel more.
    pub const FIRST: Self = Self { cost: 24, piece_blocks: 2 * MIN_PIECE_BLOCKS, window: None };
    /// The most that it can have.
    pub const AMPLE: Self = Self { cost: 768, piece_blocks: MAX_BLOCKS, window: None };

    /// Lets a volume have `cost` outstanding, in pieces of at most `piece_blocks`.
    pub fn new(cost: f64, piece_blocks: usize) -> Self {
        Self {
            cost: cost.clamped(),
            piece_blocks: piece_blocks.try_into().unwrap_or(u16::MAX),
            window: None,
        }
    }

    /// The volume may send another piece while it has less than this outstanding.
    pub fn cost(self) -> u32 {
        self.cost.clamp(1, Self::AMPLE.cost).into()
    }

    /// The longest piece that it should send. That is a power of two, so pieces stay aligned.
    pub fn piece_blocks(self) -> u16 {
        1 << self.piece_blocks.clamp(MIN_PIECE_BLOCKS, MAX_BLOCKS).ilog2()
    }
}

/// What a member's scheduler tells its primaries'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pressure {
    /// How far its checkpoints are behind.
    pub arrears: Arrears,
    /// The setting of whichever of its brakes is holding something back.
    pub pace: Option<Pace>,
    /// Nothing unless it has a standing queue.
    pub allotment: Option<Allotment>,
}

/// The setting of a brake, in 256ths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// The one on floods.
    Floods(u16),
    /// The one on repair.
    Repair(u16),
}

/// How far a node's checkpoints are behind its journal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrears(u8);

impl Arrears {
    const STEPS: f64 = 64.0;

    /// A journal holds four generations, and is full at an arrears of between two and three.
    pub fn new(generations: f64) -> Self {
        Self((generations * Self::STEPS).clamped())
    }

    /// As given to [`Arrears::new`], to within a sixty-fourth.
    pub fn generations(self) -> f64 {
        f64::from(self.0) / Self::STEPS
    }
}

/// One of those who have lately used a disk most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUser {
    /// Nothing stands for repair and scrub.
    pub volume: Option<VolumeId>,
    /// Its part of all the work that the disk was given.
    pub percent: u8,
}

impl DiskUser {
    /// How many a node reports.
    pub const MAX_REPORTED: usize = 3;
}

impl Write {
    /// The [`cost`] of journalling it on one disk.
    pub fn cost(&self) -> u32 {
        cost(match self {
            Self::Blocks(blocks) => blocks.sums.len(),
            // Freeing a whole chunk touches none of its blocks.
            Self::Zero(span) if span.count < CHUNK_BLOCKS => {
                usize::from(span.count) / BLOCKS_PER_NOTE
            }
            _ => 1,
        })
    }
}

impl Action {
    /// The [`cost`] of carrying it out on one disk.
    pub fn cost(&self) -> u32 {
        match self {
            Self::Read(read) if read.sums_only => cost(1),
            Self::Read(read) => cost(read.span.count.min(MAX_BLOCKS).into()),
            Self::Write { write, .. } => write.cost(),
        }
    }

    /// The bytes of data that it carries.
    pub fn payload_len(&self) -> usize {
        match self {
            Self::Write { write: Write::Blocks(blocks), .. } => blocks.data.len(),
            Self::Write { write: Write::Partial { data, .. }, .. } => data.len(),
            Self::Write { write: Write::Overlay { whole, .. }, .. } => whole.data.len(),
            _ => 0,
        }
    }
}
