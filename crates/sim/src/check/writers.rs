//! A VM that has been replaced never writes again.
//!
//! This knows nothing of tokens, doors or bars. It knows what each VM remembers of its disk. A VM is
//! *replaced* once an order that ends it has returned, or once a block that it remembers has been
//! changed by another. No write that it sends from then on may be acknowledged, or read by anyone.

use std::collections::{BTreeMap, BTreeSet};

use ballast_cast::Cast;
use ballast_history::Stamp;

/// One running instance of a VM, or the saved memory of one.
pub type VmNumber = usize;

#[derive(Default)]
pub struct Writers {
    memories: BTreeMap<VmNumber, Memory>,
    /// In order of their stamps, from one.
    writes: Vec<Write>,
}

#[derive(Clone, Default)]
struct Memory {
    blocks: BTreeMap<u64, Belief>,
    /// Why it may not write.
    replaced: Option<String>,
}

#[derive(Clone)]
struct Belief {
    /// The last stamp that had been given out when it first saw the block.
    since: Stamp,
    /// What it last saw or wrote there, and each write of its own since then that has had no answer.
    stamps: BTreeSet<Stamp>,
}

struct Write {
    vm: VmNumber,
    block: u64,
    forbidden: Option<String>,
}

impl Writers {
    pub fn replace(&mut self, vm: VmNumber, why: &str) {
        self.memories.entry(vm).or_default().replaced.get_or_insert_with(|| why.to_owned());
    }

    pub fn is_replaced(&self, vm: VmNumber) -> bool {
        self.memories.get(&vm).is_some_and(|it| it.replaced.is_some())
    }

    /// Whether any VM but it and its `heir` has sent a write that may land, since the last that it
    /// remembers. Such a write may have replaced it, though it has had no answer.
    pub fn has_rival(&self, vm: VmNumber, heir: VmNumber) -> bool {
        let beliefs = self.memories.get(&vm).into_iter().flat_map(|it| it.blocks.values());
        let last = beliefs.flat_map(|it| &it.stamps).max().map_or(0, |it| it.0.exact());
        self.writes[last..].iter().any(|it| it.forbidden.is_none() && ![vm, heir].contains(&it.vm))
    }

    pub fn has_seen(&self, vm: VmNumber, block: u64) -> bool {
        self.memories.get(&vm).is_some_and(|it| it.blocks.contains_key(&block))
    }

    /// By a migration, or from a saved image.
    pub fn copy_memory(&mut self, from: VmNumber, to: VmNumber) {
        self.memories.insert(to, self.memories.get(&from).cloned().unwrap_or_default());
    }

    /// Returns what to write.
    pub fn begin_write(&mut self, vm: VmNumber, block: u64) -> Stamp {
        let (memory, stamp) = (self.memories.entry(vm).or_default(), self.writes.len() as u64 + 1);
        memory.blocks.entry(block).and_modify(|it| _ = it.stamps.insert(Stamp(stamp)));
        self.writes.push(Write { vm, block, forbidden: memory.replaced.clone() });
        Stamp(stamp)
    }

    pub fn note_written(&mut self, stamp: Stamp) {
        let &Write { vm: writer, block, .. } = self.check_allowed(stamp, "acknowledged");
        for (&vm, Memory { blocks, replaced }) in &mut self.memories {
            match blocks.get_mut(&block) {
                Some(belief) if vm == writer => belief.stamps = [stamp].into(),
                Some(belief) if belief.since < stamp => {
                    replaced.get_or_insert_with(|| format!("VM {writer} has written #{}", stamp.0));
                }
                _ => {}
            }
        }
    }

    pub fn note_read(&mut self, vm: VmNumber, block: u64, seen: Stamp) {
        if seen != Stamp::ZEROES {
            self.check_allowed(seen, "read");
        }
        let first = Belief { since: Stamp(self.writes.len() as u64), stamps: [seen].into() };
        let belief = self.memories.entry(vm).or_default().blocks.entry(block).or_insert(first);
        let expected = std::mem::replace(&mut belief.stamps, [seen].into());
        if !expected.contains(&seen) {
            self.replace(vm, &format!("it has read #{} in place of {expected:?}", seen.0));
        }
    }

    fn check_allowed(&self, stamp: Stamp, fate: &str) -> &Write {
        let write = &self.writes[stamp.0.exact::<usize>() - 1];
        if let Write { vm, forbidden: Some(why), .. } = write {
            panic!("a replaced VM wrote: #{} of VM {vm} was {fate}, though {why}", stamp.0);
        }
        write
    }
}
