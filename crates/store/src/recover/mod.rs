//! Inspecting, formatting and opening a disk.
//!
//! Opening reads the root, the image, the logs and the journal, and no data but recent patches. What
//! it replays stays in memory as one generation, and goes to the extents once the node is serving.

mod load;
mod outside;
mod reading;
mod replay;
pub mod salvage;
mod shed;

use std::collections::VecDeque;
use std::slice::from_ref;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, Epoch, Format};
use ballast_wire::{Checksum, Mark};
use bytes::Bytes;

use self::reading::{Missing, confirmed};
use self::replay::{End, Replay};
use crate::cache::Cache;
use crate::checkpoint::Checkpoints;
use crate::checkpoint::image::ImageRoot;
use crate::device::{Device, IoOp, IoResult};
use crate::frame::crc;
use crate::journal::Journal;
use crate::layout::{BLOCK, HEAD_BYTES, Layout, ROOTS, Shape};
use crate::ops::Ops;
use crate::reclaim::Reclaim;
use crate::record::Record;
use crate::root::Root;
use crate::{Config, Contents, Core, Label, Stats, Store};

/// Why a store cannot be opened or made.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The disk failed an operation.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// It has never been formatted.
    #[error("the disk holds no Ballast store")]
    NotFormatted,
    /// It is in this earlier format.
    #[error(
        "the disk is in format {0}, which an older Ballast made, and this one knows none before \
         format {oldest}. Nothing has been changed. {advice}",
        oldest = Format::FROZEN,
        advice = Format::IF_TOO_OLD
    )]
    OlderVersion(u32),
    /// The disk's sectors are larger than those that the store was laid out for.
    #[error("the store was made for sectors of {made} bytes, and this disk's have {found}")]
    LargerSectors {
        /// The sector size at formatting.
        made: usize,
        /// The sector size now.
        found: usize,
    },
    /// It is in this later format.
    #[error("the disk is in format {0}, and this program knows none after format {newest}. Nothing has been changed", newest = Format::NEWEST)]
    UnknownVersion(u32),
    /// No copy of the root can be read.
    #[error("the disk held a Ballast store, but every copy of its label is damaged")]
    RootDamaged,
    /// The disk has only so many bytes.
    #[error("a disk of {0} bytes has no room for a journal and any data")]
    TooSmall(u64),
    /// The disk is smaller than it was.
    #[error("the disk has shrunk to {size} bytes, and its store needs {needed}")]
    Shrunk {
        /// Its size now.
        size: u64,
        /// The size that the store covers.
        needed: u64,
    },
    /// The logs that were recovered could not be checkpointed.
    #[error("the store's logs do not fit the room that it has for them")]
    Overflow,
}

/// A store that has been read from its disk, to which nothing has been written yet.
pub struct Recovered {
    store: Store,
    /// The newest root, and the blocks in which it was found.
    root: Root,
    copies: [Bytes; 2],
    is_image_usable: bool,
    is_intact: bool,
    findings: Vec<Record>,
}

impl Recovered {
    /// The epoch of the latest map that the disk has kept a signature of.
    pub fn seen(&self) -> Epoch {
        self.store.signature().map_or(Epoch(0), |signature| signature.reach().epoch)
    }

    /// The fingerprint of the disk's checksum key, if it has one.
    pub fn founding(&self) -> Option<Checksum> {
        self.store.checksum_key().fingerprint()
    }

    /// Whether records that were durable could not be read. To open the store gives them up for good.
    pub fn lacks_records(&self) -> bool {
        !self.is_intact
    }

    /// What could be read.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The rest of [`Store::open`]. The disk must not have changed meanwhile.
    pub fn open(self, device: &mut dyn Device) -> Result<Store, OpenError> {
        let Self { mut store, root, copies, is_image_usable, findings, .. } = self;
        let (used, size) = (store.core.layout.disk_bytes(), device.size());
        if !root.shape.can_grow() && size.saturating_sub(used) > used / 64 {
            tracing::warn!(
                used,
                size,
                "the disk has been enlarged, but its store has grown as often as it can. To use the \
                 new room, drain and remove the node, and join the disk anew"
            );
        }
        mend_roots(device, root, copies)?;
        store.settle(device, is_image_usable, findings)?;
        store.core.ops.stats = Stats::default();
        Ok(store)
    }
}

impl Config {
    /// Whether a disk of this size has room for the journal and some data.
    pub fn fits(&self, size: u64) -> bool {
        Shape::filling(size, BLOCK_SIZE, self.journal_bytes).is_some()
    }
}

impl Store {
    /// A disk is blank if its first and last megabytes are zeroes: that is where partition tables,
    /// file systems and RAID members leave their marks.
    pub fn inspect(device: &mut dyn Device) -> Result<Contents, OpenError> {
        confirmed(device, Self::inspect_once)
    }

    fn inspect_once(device: &mut dyn Device) -> Result<(Contents, Missing), OpenError> {
        if let Some(root) = Root::newest(&read_roots(device)?)? {
            return Ok((Contents::Store(root.label), Missing::Nothing));
        }
        for offset in [0, device.size() / BLOCK * BLOCK - HEAD_BYTES] {
            let bytes = salvage::read(device, offset, HEAD_BYTES.exact::<usize>())?;
            if bytes.chunks(BLOCK_SIZE).any(|block| block != [0; BLOCK_SIZE]) {
                return Ok((Contents::Foreign, Missing::Unwritten));
            }
        }
        Ok((Contents::Blank, Missing::Unwritten))
    }

    /// Writes only the root. The salt makes whatever else is on the disk meaningless.
    pub fn format(device: &mut dyn Device, label: Label, config: &Config) -> Result<(), OpenError> {
        let size = device.size();
        let shape = Shape::filling(size, device.sector_size(), config.journal_bytes);
        let shape = shape.ok_or(OpenError::TooSmall(size))?;
        let [first, second] = read_roots(device)?;
        let salt = crc(&[&first[..], &second, &label.disk.0.to_le_bytes()].concat());
        device.prepare(shape.journal().start, shape.journal().end - shape.journal().start)?;
        let (point, image, logs) = Default::default();
        let root =
            Root { format: Format::OLDEST, label, shape, salt, number: 0, point, image, logs };
        ROOTS.into_iter().try_for_each(|at| root.write(device, at))
    }

    /// Recovers, and takes in any room that the disk has gained. All that it returns is durable.
    pub fn open(device: &mut dyn Device, config: &Config) -> Result<Self, OpenError> {
        Self::recover(device, config)?.open(device)
    }

    /// The part of [`Store::open`] that only reads.
    pub fn recover(device: &mut dyn Device, config: &Config) -> Result<Recovered, OpenError> {
        // A process that was killed may have left writes in the disk's cache.
        device.flush()?;
        confirmed(device, |device| Self::recover_once(device, config))
    }

    fn recover_once(
        device: &mut dyn Device,
        config: &Config,
    ) -> Result<(Recovered, Missing), OpenError> {
        let copies = read_roots(device)?;
        let newest = newest_root(device, &copies)?;
        let mut root = newest;
        let layout = Layout::new(root.shape.grown(device.size()).unwrap_or(root.shape));
        let load::Loaded { mut state, sums, mut frames, is_intact, mut commits } =
            load::load(device, &root, &layout)?;
        let mut replay = Replay::new(device, &root);
        if is_intact {
            replay.apply(&mut state)?;
        }
        let (found, end) = replay.finish()?;
        // Lost records may have been written to their places already, beneath older checksums.
        let is_intact = is_intact && end != End::CutShort;
        if !is_intact {
            replay.later_commits(&state.checksum_key, &mut commits)?;
            state.distrust();
            commits.into_iter().for_each(|(group, at)| state.note_lost_commit(group, at));
        }
        let mut findings = Vec::from_iter(state.damaged.then_some(Record::Damaged));
        let are_tails_whole = outside::load_tails(device, &layout, &mut state);
        // Whoever completes a damaged store's copies verifies their bytes, and needs the checksums.
        let undone =
            if is_intact { outside::check_patches(device, &layout, &state) } else { Vec::new() };
        // A disk that has begun to garble every read seems to have a journal that ends there.
        let missing = if !is_intact || !are_tails_whole || read_roots(device)? != copies {
            Missing::Durable
        } else if end == End::Torn || !undone.is_empty() || !copies.iter().all(|it| root.fills(it))
        {
            Missing::Unwritten
        } else {
            Missing::Nothing
        };
        findings.extend(undone);
        // They are applied before they are journalled, as a full journal means a checkpoint first.
        findings.iter().for_each(|record| state.apply(record.clone()));

        state.extents.forget_discards();
        let has_grown = layout.shape != root.shape;
        if has_grown {
            // The old root stands until the first checkpoint has filled the new region's image.
            (root.shape, root.image) = (layout.shape, ImageRoot::default());
            frames.clear();
        }
        let store = Self {
            found: Mark { incarnation: state.incarnation, records: found.last.0 },
            incarnation: state.incarnation,
            next_incarnations: VecDeque::new(),
            next_signature: None,
            was_damaged: state.damaged,
            core: Core {
                layout,
                state,
                sums,
                cache: Cache::new(config.checksum_cache_bytes),
                journal: Journal::new(root.shape, root.salt, found),
                ops: Ops::default(),
                max_loose_sums: config.loose_checksums.min(root.shape.max_loose_sums()),
            },
            checkpoints: Checkpoints::new(root, frames, found.start / BLOCK),
            reads: Default::default(),
            placing: Default::default(),
            direct: Default::default(),
            scrub: None,
            label_watch: Default::default(),
            reclaim: Reclaim::new(device.can_discard()),
            changed: found.last,
            is_stirred: true,
            is_faulty: false,
            lacks_space: false,
        };
        let is_image_usable = is_intact && !has_grown;
        Ok((
            Recovered { store, root: newest, copies, is_image_usable, is_intact, findings },
            missing,
        ))
    }

    /// Replaces an image that cannot be built on, and makes what recovery found durable.
    fn settle(
        &mut self,
        device: &mut dyn Device,
        is_image_usable: bool,
        findings: Vec<Record>,
    ) -> Result<(), OpenError> {
        if !is_image_usable {
            self.checkpoints.ask_for_whole_image(&self.core);
            self.run_until(device, |store| !store.checkpoints.is_asked(&store.core))?;
        }
        for record in findings {
            self.record(record);
        }
        let ticket = self.sync();
        self.run_until(device, |store| store.durable() >= ticket)
    }

    /// Writes all that was replayed to its place, and so finds out whether the device has space for it.
    pub fn checkpoint_now(&mut self, device: &mut dyn Device) -> Result<(), OpenError> {
        self.checkpoint();
        self.run_until(device, |store| !store.checkpoints.is_asked(&store.core))
    }

    fn run_until(
        &mut self,
        device: &mut dyn Device,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), OpenError> {
        while !is_done(self) {
            match self.poll_io() {
                Some(io) => {
                    let is_read = matches!(io.op, IoOp::Read { .. });
                    let result = perform(device, io.op);
                    self.handle_io(io.id, if is_read { result } else { Ok(result?) });
                }
                None if is_done(self) => break,
                None => return Err(OpenError::Overflow),
            }
        }
        Ok(())
    }
}

fn read_roots(device: &mut dyn Device) -> Result<[Bytes; 2], OpenError> {
    match device.size() {
        size if size < HEAD_BYTES => Err(OpenError::TooSmall(size)),
        _ => Root::read_blocks(device),
    }
}

fn newest_root(device: &dyn Device, copies: &[Bytes; 2]) -> Result<Root, OpenError> {
    let root = Root::newest(copies)?.ok_or(OpenError::NotFormatted)?;
    let (size, needed) = (device.size(), Layout::new(root.shape).disk_bytes());
    let (made, found) = (root.shape.sector_size, device.sector_size());
    if found > made {
        return Err(OpenError::LargerSectors { made, found });
    }
    if size < needed {
        return Err(OpenError::Shrunk { size, needed });
    }
    Ok(root)
}

/// Brings every copy up to the newest, since what the older ones name is about to be overwritten.
fn mend_roots(device: &mut dyn Device, root: Root, blocks: [Bytes; 2]) -> Result<(), OpenError> {
    // The block that has the root is put at risk last.
    let mut copies: Vec<_> = ROOTS.into_iter().zip(blocks).collect();
    copies.sort_by_key(|(_, block)| Root::newest(from_ref(block)).ok().flatten() == Some(root));
    for (at, _) in copies.into_iter().filter(|(_, block)| !root.fills(block)) {
        root.write(device, at)?;
    }
    Ok(())
}

fn perform(device: &mut dyn Device, op: IoOp) -> IoResult {
    match op {
        IoOp::Read { offset, len } => return device.read(offset, len),
        IoOp::Write { mut offset, parts, durable } => {
            for part in parts {
                device.write(offset, &part)?;
                offset += part.len() as u64;
            }
            if durable {
                device.flush()?;
            }
        }
        IoOp::Flush => device.flush()?,
        IoOp::Discard { .. } => {}
    }
    Ok(Bytes::new())
}
