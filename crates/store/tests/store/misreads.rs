//! Reads go wrong in passing while the store is opened, and nothing may be lost by it.

use std::time::Duration;

use ballast_map::{ChunkKey, Span};
use ballast_store::testing::{Misread, Outage, SimDisk};
use ballast_store::{Config, Contents, Store, Want};
use ballast_wire::Op;
use rand::Rng;

use crate::power_cuts::{check_recovered, for_seeds};
use crate::rig::{KEY, LABEL, Rig};
use crate::workload::Workload;

fn open_during(outage: Outage, mut disk: SimDisk, config: &Config) -> Rig {
    disk.set_outage(Some(outage));
    let store = Store::open(&mut disk, config).unwrap_or_else(|it| panic!("{outage:?}: {it}"));
    disk.set_outage(None);
    Rig { store, disk, config: config.clone() }
}

#[test]
fn after_any_power_cut() {
    for_seeds(8, |seed| {
        let mut run = Workload::new(seed);
        while run.rig.store.stats().checkpoints < 10 {
            if run.step() {
                let mut disk = run.rig.disk.clone();
                disk.power_cut(run.rng.random());
                let mut rig = open_during(Outage::draw(run.rng.random()), disk, &run.rig.config);
                check_recovered(&run, &mut rig, seed);
            }
        }
    });
}

#[test]
fn neither_the_image_nor_the_last_batch_is_lost_whichever_read_goes_wrong() {
    let mut rig = Rig::tiny();
    let older = rig.write(KEY, Span::block(0), 1);
    rig.checkpoint();
    rig.write(KEY, Span::block(1), 2);
    let mark = rig.after_power_cut(0).store.mark_found();
    let flips = (0..40).map(|sector| (Misread::Flips((sector * 512 + 9) * 8), 1));
    let others = [Misread::Fails, Misread::Garbles, Misread::Blank];
    let others = others.into_iter().flat_map(|it| [1, 2, 20, u64::MAX].map(|reads| (it, reads)));
    for (misread, reads) in flips.chain(others) {
        for after in 0..16 {
            let outage = Outage { after, reads, lasts: Duration::from_secs(3), misread };
            let mut rig = open_during(outage, rig.disk.clone(), &rig.config);
            assert_eq!(rig.store.mark_found(), mark, "{outage:?}");
            assert!(!rig.store.was_damaged(), "{outage:?}");
            assert_eq!(rig.read(KEY, Span::block(0), Want::Data), older, "{outage:?}");
        }
    }
}

#[test]
fn a_disk_that_reads_as_zeroes_for_a_moment_is_not_blank() {
    let mut disk = Rig::tiny().disk;
    let lasts = Duration::from_millis(50);
    disk.set_outage(Some(Outage { after: 0, reads: u64::MAX, lasts, misread: Misread::Blank }));
    assert_eq!(Store::inspect(&mut disk).unwrap(), Contents::Store(LABEL));
}

/// Whether the store is faulty after a read has met damage, and the label has been watched so often.
fn is_faulty_after(rig: &mut Rig, watches: usize) -> bool {
    assert!(
        rig.read(KEY, Span::block(0), Want::Verified).is_damaged() && rig.store.is_unreadable()
    );
    for _ in 0..watches {
        rig.store.watch_label();
        rig.settle();
    }
    rig.store.is_faulty()
}

#[test]
fn a_disk_that_goes_on_reading_nothing_right_is_faulty_and_loses_nothing() {
    for misread in [Misread::Fails, Misread::Garbles, Misread::Blank] {
        let mut rig = Rig::tiny();
        let written = rig.write(KEY, Span::block(0), 1);
        rig.checkpoint();
        rig.disk.set_outage(Some(Outage {
            after: 0,
            reads: u64::MAX,
            lasts: Duration::MAX,
            misread,
        }));
        assert!(!is_faulty_after(&mut rig, 5) && is_faulty_after(&mut rig, 10));
        rig.disk.set_outage(None);
        assert_eq!(rig.after_power_cut(0).read(KEY, Span::block(0), Want::Data), written);
    }
}

#[test]
fn one_whose_label_has_only_rotted_is_not() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, Span::block(0), 1);
    rig.checkpoint();
    rig.disk.find(&written.data).into_iter().chain([0]).for_each(|at| rig.disk.spoil_sector(at));
    assert!(!is_faulty_after(&mut rig, 30) && !rig.store.is_unreadable());
}

#[test]
fn no_page_is_given_up_while_the_label_is_wrong_too() {
    let mut rig = Rig::format(200 << 20, Config::tiny()).with_group();
    let keys = || (0..400).map(|index| ChunkKey { index, ..KEY });
    let written: Vec<_> = keys().map(|key| rig.write(key, Span::block(0), 1)).collect();
    rig.checkpoint();
    let misread = Misread::Garbles;
    rig.disk.set_outage(Some(Outage { after: 0, reads: u64::MAX, lasts: Duration::MAX, misread }));
    for key in keys() {
        if !rig.store.is_faulty() {
            rig.apply(key, Op::Mask(Span { first: 1, count: 63 }));
            rig.settle();
        }
        if key.index % 100 == 99 {
            rig.checkpoint();
        }
    }
    rig.disk.set_outage(None);
    let mut rig = rig.after_power_cut(0);
    for (key, written) in keys().zip(written) {
        assert!(rig.read(key, Span::block(0), Want::Data) == written, "{key:?}");
    }
}
