//! Bringing a volume's tree up to date, at the cost of what has changed.
//!
//! Only the grains that have changed are read, and they become one more part of their slot. A slot that
//! has gathered too many parts, or too much that is outdated, is read whole and has one part again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use ballast_cast::Cast;
use indicatif::ProgressBar;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::tree::{
    Branch, FAN_OUT, GRAIN, Grains, Halt, Leaf, Name, Part, SLOT, bytes_in, grains_of, is_zeroes,
    offsets,
};
use crate::{Result, Run, Tree};

/// A restore fetches at most so many pieces for a slot,
const MAX_PARTS: usize = 4;
/// and at most so many bytes that a later part hides.
const MAX_OUTDATED: usize = SLOT / 2;

/// A snapshot that is being saved. It is read from many threads at once.
pub trait Source: Sync {
    /// In bytes.
    fn size(&self) -> u64;

    /// Fills each buffer from its offset in the snapshot.
    fn read(&self, buffers: &mut [(u64, &mut [u8])]) -> anyhow::Result<()>;
}

/// The grains that have changed under one branch, by leaf and slot.
type Changes = BTreeMap<u16, BTreeMap<u16, Grains>>;

struct Saving<'a> {
    run: &'a Run<'a>,
    source: &'a dyn Source,
    bar: &'a ProgressBar,
    halt: Halt,
    /// Of [`Tree::data_bytes`].
    growth: AtomicI64,
}

impl Run<'_> {
    /// Saves a snapshot that differs from `base` only in `changes`, which come in order. For a first
    /// backup, the base is an empty tree. It must be no larger than the snapshot.
    pub fn save(
        &self,
        source: &dyn Source,
        base: Tree,
        changes: impl Iterator<Item = anyhow::Result<Range<u64>>>,
        bar: &ProgressBar,
    ) -> Result<Tree> {
        assert!(
            base.size <= source.size(),
            "what lay beyond the end would come back if the volume grew"
        );
        let saving =
            Saving { run: self, source, bar, halt: Halt::default(), growth: AtomicI64::new(0) };
        let mut tree = Tree { size: source.size(), ..base };
        let (mut branch, mut gathered) = (0, Changes::new());
        for range in changes {
            for (slot, grains) in slots_of(range?, tree.size) {
                let (leaf, number) = (slot / FAN_OUT, (slot / FAN_OUT / FAN_OUT).exact());
                if number != branch {
                    saving.save_branch(&mut tree, branch, std::mem::take(&mut gathered))?;
                    branch = number;
                }
                let leaf = gathered.entry((leaf % FAN_OUT).exact()).or_default();
                *leaf.entry((slot % FAN_OUT).exact()).or_default() |= grains;
            }
        }
        saving.save_branch(&mut tree, branch, gathered)?;
        tree.data_bytes = tree.data_bytes.saturating_add_signed(saving.growth.into_inner());
        Ok(tree)
    }
}

/// The slots that a range of a volume of this size touches, each with the grains.
fn slots_of(range: Range<u64>, size: u64) -> impl Iterator<Item = (u64, Grains)> {
    let grains = range.start / GRAIN as u64..range.end.min(size).div_ceil(GRAIN as u64);
    let each = u64::from(Grains::BITS);
    (grains.start / each..grains.end.div_ceil(each)).map(move |slot| {
        let own = (0..each).filter(|grain| grains.contains(&(slot * each + grain)));
        (slot, own.fold(0, |all, grain| all | 1 << grain))
    })
}

/// The parts that still count once these grains have changed, and the grains to read.
fn plan(old: &[Part], changed: Grains) -> (Vec<Part>, Grains) {
    let (mut hidden, mut outdated, mut kept) = (changed, 0, Vec::new());
    for part in old.iter().rev() {
        if part.grains & !hidden != 0 {
            outdated += bytes_in(part.grains & hidden);
            kept.insert(0, *part);
        }
        hidden |= part.grains;
    }
    if kept.len() < MAX_PARTS && outdated <= MAX_OUTDATED {
        (kept, changed)
    } else {
        (Vec::new(), hidden)
    }
}

impl Saving<'_> {
    fn save_branch(&self, tree: &mut Tree, number: u32, changes: Changes) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let changed = changes.values().flat_map(BTreeMap::values).map(|it| bytes_in(*it) as u64);
        self.bar.inc_length(changed.sum());
        let old = tree.branches.remove(&number);
        let new = self.run.store.workers.install(|| {
            self.update(old.as_ref(), changes, |branch: &Branch, leaf, changes| {
                let first = (u64::from(number) * FAN_OUT + u64::from(leaf)) * FAN_OUT;
                self.update(branch.get(&leaf), changes, |leaf: &Leaf, slot, grains| {
                    let old = leaf.get(&slot).map_or(&[][..], Vec::as_slice);
                    self.save_slot((first + u64::from(slot)) * SLOT as u64, old, grains)
                })
            })
        })?;
        tree.branches.extend(new.map(|name| (number, name)));
        Ok(())
    }

    /// Stores a node anew, with each entry that has changed as `renew` makes it. An empty node is not stored.
    fn update<C: Send, E: Serialize + DeserializeOwned + Send + Sync>(
        &self,
        old: Option<&Name>,
        changes: BTreeMap<u16, C>,
        renew: impl Fn(&BTreeMap<u16, E>, u16, C) -> Result<Option<E>> + Sync,
    ) -> Result<Option<Name>> {
        let mut node = old.map(|name| self.run.store.node(name)).transpose()?.unwrap_or_default();
        let renewed = Vec::from_iter(changes)
            .into_par_iter()
            .with_max_len(1)
            .map(|(at, change)| Ok((at, self.halt.unless_called(|| renew(&node, at, change))?)));
        for (at, entry) in renewed.collect::<Result<Vec<_>>>()? {
            node.remove(&at);
            node.extend(entry.map(|entry| (at, entry)));
        }
        if node.is_empty() || self.halt.is_called() {
            return Ok(None);
        }
        self.run.put(&postcard::to_stdvec(&node).expect("it is plain data")).map(Some)
    }

    fn save_slot(&self, start: u64, old: &[Part], changed: Grains) -> Result<Option<Vec<Part>>> {
        let (mut parts, wanted) = plan(old, changed);
        let mut bytes = self.read(start, wanted)?;
        // Zeroes are stored only to hide what an older part has, so the same bytes make the same piece
        // however they were written.
        let (beneath, mut grains) = (grains_of(&parts), 0);
        for (offset, from) in offsets(wanted).zip((0..).step_by(GRAIN)) {
            let grain = 1 << (offset / GRAIN);
            if beneath & grain != 0 || !is_zeroes(&bytes[from..from + GRAIN]) {
                if bytes_in(grains) < from {
                    bytes.copy_within(from..from + GRAIN, bytes_in(grains));
                }
                grains |= grain;
            }
        }
        if grains != 0 {
            parts.push(Part { piece: self.run.put(&bytes[..bytes_in(grains)])?, grains });
        }
        let [before, after] = [old, &parts].map(|it| bytes_in(grains_of(it)).exact::<i64>());
        self.growth.fetch_add(after - before, Ordering::Relaxed);
        self.bar.inc(bytes_in(changed) as u64);
        Ok(Some(parts).filter(|parts| !parts.is_empty()))
    }

    /// These grains of the slot at `start`, one after the other, with zeroes beyond the volume's end.
    fn read(&self, start: u64, grains: Grains) -> Result<Vec<u8>> {
        let (mut bytes, offsets) = (vec![0; bytes_in(grains)], Vec::from_iter(offsets(grains)));
        let (mut rest, mut buffers) = (&mut bytes[..], Vec::new());
        for run in offsets.chunk_by(|a, b| a + GRAIN == *b) {
            let (offset, buffer) = (start + run[0] as u64, rest.split_off_mut(..run.len() * GRAIN));
            let buffer = buffer.expect("there is room for each grain");
            let length = (self.source.size() - offset).min(buffer.len() as u64);
            self.run.read_bytes.fetch_add(length, Ordering::Relaxed);
            buffers.push((offset, &mut buffer[..length.exact()]));
        }
        self.source.read(&mut buffers)?;
        Ok(bytes)
    }
}
