//! Which pieces hold a volume's bytes.
//!
//! A volume is cut into *slots* of 1 MiB, and those into 16 *grains*. A *leaf* describes 1,024 slots, and a
//! *branch* names 1,024 leaves. Both are stored as pieces too, in postcard's encoding, so backups share
//! whatever has not changed. What is not listed reads as zeroes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::store::PIECES;
use crate::{Result, Store};

/// The grain of a cluster's diffs.
pub const GRAIN: usize = 64 << 10;
pub const SLOT: usize = GRAIN * Grains::BITS as usize;
pub const FAN_OUT: u64 = 1024;

pub type Name = [u8; 32];
/// One bit for each grain of a slot.
pub type Grains = u16;
pub type Branch = BTreeMap<u16, Name>;
/// Where the parts of a slot overlap, the later counts.
pub type Leaf = BTreeMap<u16, Vec<Part>>;

/// One volume's bytes in one backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tree {
    /// The volume's size in bytes.
    pub size: u64,
    /// How many of them are in pieces.
    pub data_bytes: u64,
    pub(crate) branches: BTreeMap<u32, Name>,
}

/// A piece that holds these grains of a slot, one after the other.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Part {
    pub piece: Name,
    pub grains: Grains,
}

/// Where each of the grains begins in its slot.
pub fn offsets(grains: Grains) -> impl Iterator<Item = usize> {
    (0..Grains::BITS as usize)
        .filter(move |grain| grains >> grain & 1 == 1)
        .map(|grain| grain * GRAIN)
}

pub fn bytes_in(grains: Grains) -> usize {
    grains.count_ones() as usize * GRAIN
}

pub fn grains_of(parts: &[Part]) -> Grains {
    parts.iter().fold(0, |all, part| all | part.grains)
}

pub fn is_zeroes(bytes: &[u8]) -> bool {
    static ZEROES: [u8; GRAIN] = [0; GRAIN];
    bytes == &ZEROES[..bytes.len()]
}

pub fn path_of(name: &Name) -> String {
    let hex = blake3::Hash::from(*name).to_hex();
    format!("{PIECES}/{}/{hex}", &hex[..2])
}

/// Nothing for an object that is not ours.
pub fn name_at(path: &str) -> Option<Name> {
    let name = blake3::Hash::from_hex(path.rsplit('/').next()?).ok()?.into();
    (path_of(&name) == path).then_some(name)
}

/// Enough of a name for sets in which a false match does no harm.
pub fn short(name: &Name) -> u64 {
    u64::from_le_bytes(*name.first_chunk().expect("a name is longer than a number"))
}

/// Once one worker has failed, the others skip what is left.
#[derive(Default)]
pub struct Halt(AtomicBool);

impl Halt {
    pub fn is_called(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }

    pub fn unless_called<T: Default>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if self.is_called() {
            return Ok(T::default());
        }
        work().inspect_err(|_| self.0.store(true, Ordering::SeqCst))
    }
}

/// The branches and leaves that have been walked to their ends, and need not be again.
#[derive(Default)]
pub struct Walked {
    branches: Mutex<HashSet<Name>>,
    leaves: Mutex<HashSet<Name>>,
}

/// What a walk comes upon.
pub enum Stop<'a> {
    Node(&'a Name),
    Slot { offset: u64, parts: &'a [Part] },
}

impl Store {
    pub(crate) fn node<T: DeserializeOwned>(&self, name: &Name) -> Result<T> {
        let path = path_of(name);
        postcard::from_bytes(&self.get(&path)?).map_err(|_| self.damaged(&path))
    }

    pub(crate) fn piece(&self, part: &Part) -> Result<Vec<u8>> {
        let path = path_of(&part.piece);
        let bytes = Some(self.get(&path)?).filter(|it| it.len() == bytes_in(part.grains));
        bytes.ok_or_else(|| self.damaged(&path))
    }

    /// Visits all of a tree, in no order and on many threads, but for what has been `walked`.
    pub(crate) fn walk(
        &self,
        tree: &Tree,
        walked: Option<&Walked>,
        visit: impl Fn(Stop) -> Result<()> + Sync,
    ) -> Result<()> {
        let halt = Halt::default();
        let once =
            |done: Option<&Mutex<HashSet<Name>>>, name: &Name, enter: &dyn Fn() -> Result<()>| {
                let done = || done.map(|it| it.lock().expect("a panic ends the process"));
                if done().is_none_or(|it| !it.contains(name)) {
                    halt.unless_called(|| visit(Stop::Node(name)).and_then(|()| enter()))?;
                    done().filter(|_| !halt.is_called()).map(|mut it| it.insert(*name));
                }
                Ok(())
            };
        let walk_leaf = |number: u64, name: &Name| {
            let slots = Vec::from_iter(self.node::<Leaf>(name)?);
            slots.par_iter().with_max_len(1).try_for_each(|(slot, parts)| {
                let offset = (number * FAN_OUT + u64::from(*slot)).saturating_mul(SLOT as u64);
                halt.unless_called(|| visit(Stop::Slot { offset, parts }))
            })
        };
        let walk_branch = |number: u32, name: &Name| {
            let leaves = Vec::from_iter(self.node::<Branch>(name)?);
            leaves.par_iter().with_max_len(1).try_for_each(|(leaf, name)| {
                let number = u64::from(number) * FAN_OUT + u64::from(*leaf);
                once(walked.map(|it| &it.leaves), name, &|| walk_leaf(number, name))
            })
        };
        self.workers.install(|| {
            tree.branches.iter().try_for_each(|(number, name)| {
                once(walked.map(|it| &it.branches), name, &|| walk_branch(*number, name))
            })
        })
    }
}
