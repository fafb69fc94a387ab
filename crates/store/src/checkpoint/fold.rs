//! A checkpoint's second step: fold loose checksums into their pages.
//!
//! It takes the pages that are ripe, then others in turn while there are too many loose checksums.
//! No page is written twice in one checkpoint, so the side that the root vouches for stays whole.
//! Pages that lie side by side and need no reading go in one write, as those of a rebuild do.

use std::collections::{BTreeMap, BTreeSet};

use ballast_wire::Checksum;
use bytes::Bytes;
use smallvec::smallvec;

use crate::Core;
use crate::device::IoClass;
use crate::layout::{Extent, Page, SUMS_BYTES};
use crate::ops::Purpose;
use crate::root::Root;
use crate::sums::Digest;

/// The most that one write carries.
const MAX_RUN_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct Fold {
    /// Where the round of unripe pages has got to. It carries on from one checkpoint to the next.
    cursor: Extent,
    in_flight: BTreeMap<Page, Stage>,
    /// How many of those go in the write of an earlier one.
    riding: usize,
    /// The loose checksums of `in_flight`, which are as good as gone.
    leaving: usize,
    /// The pages that this checkpoint has started on. A second write would hit the side that stands.
    begun: BTreeSet<Page>,
}

#[derive(Debug)]
enum Stage {
    Reading(Round),
    /// With what the first read gave.
    ReadingTwin(Round, Bytes),
    /// Both twins were wrong, and the label shows whether the disk reads anything right.
    ReadingLabel,
    /// With the new page, and how many of its two writes are still in flight.
    Writing(Bytes, usize),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Round {
    First,
    /// The label was right, but the disk may have come round only just before.
    Last,
}

impl Fold {
    pub fn load(&self) -> usize {
        self.in_flight.len() - self.riding
    }

    /// Starts on a page, if one needs it.
    pub fn step(&mut self, core: &mut Core) -> bool {
        let Some(page) = self.next_ripe(core).or_else(|| self.next_unripe(core)) else {
            return false;
        };
        self.begin(page, core);
        if needs_no_read(page, core) {
            let mut run = vec![page];
            while let Some(next) = self.next_in_run(&run, core) {
                self.begin(next, core);
                run.push(next);
            }
            self.write(&run, &[], core);
        } else {
            self.read(page, Stage::Reading(Round::First), core);
        }
        true
    }

    pub fn end(&mut self) {
        self.begun.clear();
    }

    /// `bytes` is empty after an error. That may pass, and so may wrong bytes, which a fold would make
    /// permanent. So the page is left for another time, or until repair has replaced its checksums.
    pub fn handle_read(&mut self, page: Page, bytes: &Bytes, root: &Root, core: &mut Core) {
        let (round, best, has_failed) = match &self.in_flight[&page] {
            Stage::ReadingTwin(round, first) => {
                (*round, best_of(page, [first, bytes], core), first.is_empty() || bytes.is_empty())
            }
            Stage::Reading(_) if is_sound(page, bytes, core) => {
                return self.write(&[page], bytes, core);
            }
            Stage::Reading(round) => {
                return self.read(page, Stage::ReadingTwin(*round, bytes.clone()), core);
            }
            Stage::ReadingLabel if root.fills(bytes) => {
                return self.read(page, Stage::Reading(Round::Last), core);
            }
            Stage::ReadingLabel => return self.leave(page, core),
            Stage::Writing(..) => unreachable!("it is being read"),
        };
        if !is_sound(page, &best, core) && (has_failed || has_room_to_wait(core)) {
            self.leave(page, core);
        } else if !is_sound(page, &best, core) && round == Round::First {
            self.read(page, Stage::ReadingLabel, core);
        } else {
            self.write(&[page], &best, core);
        }
    }

    /// One twin of so many pages has been written.
    pub fn handle_written(&mut self, first: Page, count: usize, core: &mut Core) {
        let pages: Vec<_> = self.in_flight.range(first..).take(count).map(|it| *it.0).collect();
        pages.into_iter().for_each(|page| self.handle_page_written(page, core));
        if !self.in_flight.contains_key(&first) {
            self.riding -= count - 1;
        }
    }

    fn begin(&mut self, page: Page, core: &Core) {
        self.begun.insert(page);
        self.leaving += weight_of(page, core);
    }

    /// The next ripe page, if both its twins lie right after those of the `run`.
    fn next_in_run(&self, run: &[Page], core: &mut Core) -> Option<Page> {
        let size = core.layout.shape.sector_size;
        while core.sums.first_ripe().is_some_and(|it| !self.may_start(&core.layout.page_of(it))) {
            core.sums.pop_ripe();
        }
        let next = core.layout.page_of(core.sums.first_ripe()?);
        let end = next_offsets(run[0], core).map(|it| it + (run.len() * size) as u64);
        let fits = run.len() * size < MAX_RUN_BYTES && next_offsets(next, core) == end;
        (fits && needs_no_read(next, core)).then_some(next)
    }

    fn handle_page_written(&mut self, page: Page, core: &mut Core) {
        let Some(Stage::Writing(bytes, left)) = self.in_flight.get_mut(&page) else {
            unreachable!("it is being written")
        };
        *left -= 1;
        if *left > 0 {
            return;
        }
        let (bytes, side) = (bytes.clone(), side_of(page, core) ^ 1);
        self.leave(page, core);
        for (extent, sums) in core.layout.extents_of(page).zip(bytes.chunks(SUMS_BYTES)) {
            if core.sums.loose(extent).is_empty() {
                core.sums.set(extent, core.sums.digest(extent).on_side(side));
            } else {
                let digest = Digest::of(sums, side);
                core.sums.set(extent, digest);
                core.cache.insert(extent, digest, sums);
            }
        }
    }

    fn next_ripe(&self, core: &mut Core) -> Option<Page> {
        let ripe = std::iter::from_fn(|| core.sums.pop_ripe());
        ripe.map(|extent| core.layout.page_of(extent)).find(|page| self.may_start(page))
    }

    fn next_unripe(&mut self, core: &Core) -> Option<Page> {
        if core.sums.weight() - self.leaving <= core.max_loose_sums {
            return None;
        }
        let mut pages = core.sums.loose_from(self.cursor).map(|at| core.layout.page_of(at));
        let page = pages.find(|page| self.may_start(page))?;
        self.cursor = Extent(core.layout.extents_of(page).last()?.0 + 1);
        Some(page)
    }

    fn may_start(&self, page: &Page) -> bool {
        !self.begun.contains(page)
    }

    fn read(&mut self, page: Page, stage: Stage, core: &mut Core) {
        let [first, twin] = core.layout.offsets_of_page(page, side_of(page, core));
        let offset = match stage {
            Stage::Reading(_) => first,
            Stage::ReadingLabel => 0,
            _ => twin,
        };
        core.ops.read(
            Purpose::FoldRead(page),
            IoClass::Apply,
            offset,
            core.layout.shape.sector_size,
        );
        self.in_flight.insert(page, stage);
    }

    /// `old` is a lone page as it was read, or empty if memory has all that matters.
    fn write(&mut self, run: &[Page], old: &[u8], core: &mut Core) {
        let size = core.layout.shape.sector_size;
        let mut new = vec![0; run.len() * size];
        run.iter().zip(new.chunks_mut(size)).for_each(|(page, new)| fill(*page, new, old, core));
        let (bytes, twins) = (core.ops.scratch.copy(&new), next_offsets(run[0], core));
        for offset in twins {
            core.ops.write(Purpose::FoldWrite(run[0], run.len()), offset, smallvec![bytes.clone()]);
        }
        for (page, new) in run.iter().zip(bytes.chunks(size)) {
            self.in_flight.insert(*page, Stage::Writing(bytes.slice_ref(new), twins.len()));
        }
        self.riding += run.len() - 1;
    }

    fn leave(&mut self, page: Page, core: &Core) {
        self.leaving -= weight_of(page, core);
        self.in_flight.remove(&page).expect("it is in flight");
    }
}

/// Makes the `new` page of the `old` one and the loose checksums.
fn fill(page: Page, new: &mut [u8], old: &[u8], core: &Core) {
    for (extent, sums) in core.layout.extents_of(page).zip(new.chunks_mut(SUMS_BYTES)) {
        let (digest, loose) = (core.sums.digest(extent), core.sums.loose(extent));
        // What has no loose checksums keeps its digest, which will show any damage as well later.
        let is_usable = |old: &&[u8]| !old.is_empty() && (loose.is_empty() || digest.matches(old));
        let read = Some(core.layout.sums_in(old, extent));
        match (
            digest.background(),
            core.cache.get(extent, digest).or_else(|| read.filter(is_usable)),
        ) {
            (None, Some(old)) => sums.copy_from_slice(old),
            (background, _) => {
                sums.as_chunks_mut()
                    .0
                    .fill(background.unwrap_or(Checksum::DAMAGED).0.to_le_bytes());
            }
        }
        for (at, sum) in loose.iter() {
            sums.as_chunks_mut().0[usize::from(at)] = sum.0.to_le_bytes();
        }
    }
}

/// Where the page's twins are written next.
fn next_offsets(page: Page, core: &Core) -> [u64; 2] {
    core.layout.offsets_of_page(page, side_of(page, core) ^ 1)
}

fn needs_no_read(page: Page, core: &Core) -> bool {
    core.layout.extents_of(page).all(|extent| is_known(extent, core))
}

/// Whether memory has all the extent's checksums.
fn is_known(extent: Extent, core: &Core) -> bool {
    !core.sums.needs_page(extent) || core.cache.get(extent, core.sums.digest(extent)).is_some()
}

/// Whether `bytes` have the rest of the page's.
fn is_sound(page: Page, bytes: &[u8], core: &Core) -> bool {
    let mut wanted = core.layout.extents_of(page).filter(|extent| !is_known(*extent, core));
    wanted.all(|extent| core.sums.digest(extent).matches(core.layout.sums_in(bytes, extent)))
}

/// A page that has each extent's checksums from whichever twin has them right, and zeroes if neither does.
fn best_of(page: Page, twins: [&[u8]; 2], core: &Core) -> Vec<u8> {
    let best = |extent| {
        let mut both = twins.iter().map(|bytes| core.layout.sums_in(bytes, extent));
        both.find(|sums| core.sums.digest(extent).matches(sums)).unwrap_or(&[0; SUMS_BYTES])
    };
    core.layout.extents_of(page).flat_map(best).copied().collect()
}

/// The image must hold the checksums that stay loose.
fn has_room_to_wait(core: &Core) -> bool {
    core.sums.weight() <= core.layout.shape.max_loose_sums() * 5 / 4
}

/// Every extent of a page has it on the same side.
fn side_of(Page(first): Page, core: &Core) -> usize {
    core.sums.digest(first).side()
}

fn weight_of(page: Page, core: &Core) -> usize {
    core.layout.extents_of(page).map(|extent| core.sums.weight_of(extent)).sum()
}
