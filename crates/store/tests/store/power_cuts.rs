//! The power is cut at every point of the journal, apply and checkpoint cycle.
//!
//! `BALLAST_STORE_SEEDS` sets how many seeds each test runs.

use std::io;

use ballast_cast::Cast;
use ballast_store::device::Device;
use ballast_store::testing::{Areas, SimDisk, areas, twins};
use ballast_store::{Store, Want};
use bytes::Bytes;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::model::{Model, WINDOW};
use crate::rig::Rig;
use crate::workload::Workload;

pub fn for_seeds(default: u64, test: impl Fn(u64) + Sync) {
    let seeds = std::env::var("BALLAST_STORE_SEEDS").map_or(default, |n| n.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| {
        for first in 0..threads as u64 {
            let test = &test;
            scope.spawn(move || (first..seeds).step_by(threads).for_each(test));
        }
    });
}

/// It must hold some prefix of the changes, with all that were durable, and report no damage.
pub fn check_recovered(run: &Workload, rig: &mut Rig, seed: u64) -> Model {
    assert!(!rig.store.was_damaged(), "seed {seed}: a torn end is not damage");
    assert!(rig.store.mark() > run.rig.store.mark(), "seed {seed}");
    let found = Model::of(rig);
    assert!(run.history.iter().any(|(_, model)| model.allows(&found)), "seed {seed}");
    found
}

#[test]
fn after_every_operation() {
    for_seeds(8, |seed| {
        let mut run = Workload::new(seed);
        while run.rig.store.stats().checkpoints < 20 {
            if run.step() {
                let mut rig = run.rig.after_power_cut(run.rng.random());
                check_recovered(&run, &mut rig, seed);
            }
        }
    });
}

#[test]
fn while_one_twin_of_every_page_keeps_going_bad() {
    for_seeds(8, |seed| {
        let mut run = Workload::new(seed);
        let Areas { pages, twins, data, .. } = areas(run.rig.disk.size(), &run.rig.config);
        let bad = if run.rng.random() { pages..twins } else { twins..data };
        while run.rig.store.stats().checkpoints < 40 {
            if run.rng.random_bool(0.05) {
                let written = run.rig.disk.written().into_iter().filter(|at| bad.contains(at));
                let sectors = written.flat_map(|at| (at..).step_by(512).take(8));
                sectors.for_each(|at| run.rig.disk.spoil_sector(at));
            }
            if run.step() {
                let mut rig = run.rig.after_power_cut(run.rng.random());
                check_recovered(&run, &mut rig, seed);
            }
        }
    });
}

/// In each round one twin of each page is the bad one. A scrub ends the round, and must mend them.
#[test]
fn while_twins_take_turns_to_be_stale_or_misplaced_and_the_disk_grows() {
    for_seeds(4, |seed| {
        let (mut run, mut seen) = (Workload::new(seed), Vec::new());
        for _ in 0..6 {
            let pages = twins(&run.rig.store);
            let bad: Vec<_> = pages.iter().map(|it| *it.choose(&mut run.rng).unwrap()).collect();
            for _ in 0..20 {
                bad.iter().for_each(|&at| harm(&mut run, at, &mut seen));
                for _ in 0..20 {
                    if run.step() {
                        let mut rig = run.rig.after_power_cut(run.rng.random());
                        check_recovered(&run, &mut rig, seed);
                    }
                }
            }
            if run.rng.random_bool(0.3) {
                run.rig.disk.grow(3 << 20);
            }
            let mut rig = run.rig.after_power_cut(run.rng.random());
            let found = check_recovered(&run, &mut rig, seed);
            found.chunks.keys().for_each(|&key| drop(rig.read(key, WINDOW, Want::Verified)));
            // The first may only finish one that had begun before the damage was found.
            (0..2).for_each(|_| rig.checkpoint());
            run.resume(rig, found);
        }
    });
}

/// Leaves a sector as a lost, misdirected or garbled write would. `seen` is what any has ever held.
fn harm(run: &mut Workload, at: u64, seen: &mut Vec<(u64, Bytes)>) {
    let (disk, rng) = (&mut run.rig.disk, &mut run.rng);
    let Ok(bytes) = disk.read(at, disk.sector_size()) else { return };
    seen.push((at, bytes));
    let own: Vec<_> = seen.iter().filter(|it| it.0 == at).collect();
    match rng.random_range(0..8) {
        0 | 1 => disk.write(at, &own.choose(rng).unwrap().1).unwrap(),
        2 => disk.write(at, &seen.choose(rng).unwrap().1).unwrap(),
        3 => disk.write(at, &vec![rng.random(); disk.sector_size()]).unwrap(),
        4 => disk.spoil_sector(at),
        _ => {}
    }
}

#[test]
fn again_and_again() {
    for_seeds(48, |seed| {
        let mut run = Workload::new(seed);
        for _ in 0..40 {
            let steps = [3, 30, 300][run.rng.random_range(0..3)];
            run.steps(steps);
            let mut disk = run.rig.disk.clone();
            match run.rng.random() {
                true => disk.power_cut(run.rng.random()),
                false => disk.kill(|_| run.rng.random()),
            }
            if run.rng.random_bool(0.03) {
                disk.grow(run.rng.random_range(0..5 << 20) / 4096 * 4096);
            }
            while run.rng.random_bool(0.4) {
                let mut dying = Dying { disk: &mut disk, flushes: run.rng.random_range(0..5) };
                drop(Store::open(&mut dying, &run.rig.config));
                disk.power_cut(run.rng.random());
            }
            let mut rig = Rig::open(disk, run.rig.config.clone());
            let found = check_recovered(&run, &mut rig, seed);
            run.resume(rig, found);
        }
    });
}

#[test]
fn a_long_run_ends_with_everything_durable() {
    for_seeds(8, |seed| {
        let mut run = Workload::new(seed);
        run.steps(20_000);
        let ticket = run.rig.store.sync();
        run.rig.checkpoint();
        assert!(run.rig.store.durable() >= ticket && run.rig.store.backlog() == 0);
        let found = Model::of(&mut run.rig.after_power_cut(seed));
        assert!(run.model.allows(&found) && found.allows(&Model::of(&mut run.rig)), "seed {seed}");
    });
}

#[test]
fn in_the_end_only_segments_that_need_space_have_any() {
    for_seeds(200, |seed| {
        let mut run = Workload::new(seed);
        run.steps(1000);
        for group in run.rig.store.groups().collect::<Vec<_>>() {
            run.rig.store.commit(group, u64::MAX);
            run.model.commit(group, u64::MAX);
        }
        run.rig.settle();
        run.rig.reclaim();
        let (store, needed) = (&run.rig.store, run.model.mixed_segments().len().exact::<u32>());
        assert_eq!(store.used_segments(), needed.min(store.capacity_segments()), "seed {seed}");
    });
}

/// A disk whose power is cut during recovery, after so many flushes.
struct Dying<'a> {
    disk: &'a mut SimDisk,
    flushes: u32,
}

impl Device for Dying<'_> {
    fn size(&self) -> u64 {
        self.disk.size()
    }

    fn sector_size(&self) -> usize {
        self.disk.sector_size()
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.disk.read(offset, len)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.disk.write(offset, data)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.flushes = self.flushes.checked_sub(1).ok_or(io::Error::other("no power"))?;
        self.disk.flush()
    }
}
