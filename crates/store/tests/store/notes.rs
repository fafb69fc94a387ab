//! What a node notes about damage outlives a crash, whether the journal or a checkpoint holds it.

use ballast_map::{ChunkKey, Epoch, Format, Map, Span, Tally, VolumeId, VolumeSet, mix};
use ballast_store::{Config, NotInPlace, Want};
use ballast_wire::client::Pass;
use ballast_wire::old_disks::{Gaps, Restart};
use ballast_wire::{Blocks, Checksum, CopyState, Position};

use crate::rig::{DISK_SIZE, GROUP, KEY, Rig, blocks};

/// Makes the `change`, and `check`s after a power cut that follows it, a checkpoint, and another.
fn across_crashes(change: impl Fn(&mut Rig), check: impl Fn(&mut Rig)) {
    for loose_checksums in [0, 1000] {
        let config = Config { loose_checksums, ..Config::tiny() };
        let mut rig = Rig::format(DISK_SIZE, config).with_group();
        change(&mut rig);
        rig.store.sync();
        rig.settle();
        for seed in 0..3 {
            check(&mut rig);
            rig = rig.after_power_cut(seed);
            check(&mut rig);
            rig.checkpoint();
        }
    }
}

#[test]
fn a_checksum_without_its_bytes_stays_and_passes_only_the_right_ones() {
    let [right, old, never_written] = [0, 1, 100].map(Span::block);
    let expected = [(right, 1), (old, 2), (never_written, 2)];
    let alone = |span, tag| Blocks { data: Default::default(), ..blocks(KEY, span, tag) };
    let change = |rig: &mut Rig| {
        rig.write(KEY, right, 1);
        rig.checkpoint();
        rig.write(KEY, old, 1);
        expected
            .iter()
            .for_each(|&(span, tag)| _ = rig.store.patch(KEY, alone(span, tag)).unwrap());
    };
    across_crashes(change, |rig| {
        for (span, tag) in expected {
            assert_eq!(rig.read(KEY, span, Want::Sums), alone(span, tag));
            assert_eq!(rig.read(KEY, span, Want::Data).is_damaged(), span != right);
        }
    });
}

#[test]
fn a_block_that_is_kept_and_marked_shows_its_old_bytes_only_to_a_read_for_those() {
    let span = Span::block(3);
    let change = |rig: &mut Rig| {
        rig.write(KEY, span, 1);
        rig.store.set_has_damage(GROUP, true);
        let sums = rig.read(KEY, span, Want::Sums);
        assert_eq!(rig.store.keep(KEY, sums.clone()), Err(NotInPlace));
        rig.settle();
        rig.store.keep(KEY, sums).unwrap();
        rig.store.patch(KEY, Blocks::filled(span, Checksum::DAMAGED)).unwrap();
    };
    across_crashes(change, |rig| {
        for want in [Want::Data, Want::Sums, Want::Verified] {
            assert!(rig.read(KEY, span, want).is_damaged());
        }
        assert_eq!(rig.read(KEY, span, Want::Kept), blocks(KEY, span, 1));
    });
}

#[test]
fn what_is_kept_has_a_bound_and_goes_with_the_damage() {
    let mut rig = Rig::format(DISK_SIZE, Config::tiny()).with_group();
    rig.store.set_has_damage(GROUP, true);
    for index in 0..100_000 {
        let holes = Blocks::filled(Span { first: 0, count: 64 }, Checksum::HOLE);
        rig.store.keep(ChunkKey { index, ..KEY }, holes).unwrap();
    }
    rig.checkpoint();
    assert!((16..1000).contains(&rig.store.log(GROUP).unwrap().kept.len()));
    rig.store.set_has_damage(GROUP, false);
    assert_eq!(rig.store.log(GROUP).unwrap().kept, []);
}

#[test]
fn disputes_stay() {
    let disputes = [(KEY, Span::block(3)), (KEY, Span::block(5))];
    across_crashes(
        |rig| rig.store.set_disputes(GROUP, disputes.into_iter()),
        |rig| assert_eq!(rig.store.log(GROUP).unwrap().disputes, disputes),
    );
}

#[test]
fn so_do_gaps_and_proofs_even_across_a_reset() {
    let at = |interval, sequence| Position { interval: Epoch(interval), sequence };
    let lacks = Some((at(1, 8), Pass(9)));
    let mut gaps = Gaps::default();
    gaps.note(Restart::Unproved, at(1, 7), at(3, 8));
    let change = |rig: &mut Rig| {
        rig.store.set_gaps(GROUP, gaps.clone());
        rig.store.set_lacks(GROUP, lacks);
        rig.store.reset(GROUP, CopyState::Incomplete, at(3, 9), Default::default());
    };
    across_crashes(change, |rig| {
        let log = rig.store.log(GROUP).unwrap();
        assert_eq!((&log.gaps, log.lacks), (&gaps, lacks));
    });
}

/// One in `every` of a month's snapshots of 60,000 volumes, at random.
fn scattered(every: u64) -> VolumeSet {
    (0..30 * 60_000).filter(|it| mix(*it).is_multiple_of(every)).map(VolumeId).collect()
}

fn map_without(deleted: &VolumeSet) -> Map {
    Map { deleted: deleted.clone(), ..Map::default() }
}

/// Nothing if it has forgotten some.
fn all_deletions(rig: &Rig) -> Option<VolumeSet> {
    let (known, recall) = rig.store.deletions();
    (recall.after == Tally::default()).then(|| known.clone())
}

#[test]
fn and_deletions_however_they_are_scattered() {
    for deleted in [30, 2].map(scattered) {
        let config = Config { journal_bytes: 64 << 20, ..Config::tiny() };
        let mut rig = Rig::format(config.disk_bytes_for(16), config);
        rig.store.keep_deletions(&deleted, &map_without(&deleted));
        rig.settle();
        for seed in 0..2 {
            rig = rig.after_power_cut(seed);
            assert!(all_deletions(&rig).as_ref() == Some(&deleted));
            rig.checkpoint();
        }
    }
}

#[test]
fn a_disk_that_is_too_small_for_them_says_so_until_they_fit_again() {
    let mut rig = Rig::tiny();
    rig.store.keep_all_deletions(&map_without(&scattered(2)));
    rig.settle();
    rig.checkpoint();
    rig = rig.after_power_cut(0);
    assert!(all_deletions(&rig).is_none());
    rig.store.keep_all_deletions(&map_without(&scattered(1)));
    rig.settle();
    rig.checkpoint();
    assert_eq!(all_deletions(&rig.after_power_cut(1)), Some(scattered(1)));
}

/// The disk starts again now and then, and is told everything again.
#[test]
fn meanwhile_it_keeps_the_latest_and_says_how_far_back_they_go() {
    let (mut rig, mut map) = (Rig::tiny(), map_without(&scattered(2)));
    let mut steps = Vec::new();
    for step in 0..80 {
        if step % 10 == 0 {
            rig.store.keep_all_deletions(&map);
        }
        let news: VolumeSet = (0..1000).map(|it| VolumeId((step + 1) << 32 | it << 8)).collect();
        steps.push((map.tally(), news.clone()));
        map.deleted.extend(news.runs());
        rig.store.keep_deletions(&news, &map);
        rig.settle();
        if step % 10 == 9 {
            rig.checkpoint();
            rig = rig.after_power_cut(step);
            let (known, recall) = rig.store.deletions();
            let claimed: Vec<_> = steps.iter().filter(|it| it.0 >= recall.after).collect();
            assert!(claimed.iter().flat_map(|it| it.1.runs()).all(|run| known.covers(&run)));
            assert!(claimed.len() >= steps.len().min(35), "it has only {}", claimed.len());
            assert!(recall.after > Tally::default() && recall.until == map.tally());
        }
    }
}

/// The set outgrows the disk and then shrinks, as its runs join up. It is told as a node tells it.
#[test]
fn no_power_cut_leaves_a_disk_that_lacks_some_and_does_not_say_so() {
    const NUMBERS: u64 = 300_000;
    const ROUNDS: u64 = 12;
    let (mut rig, mut all, mut has_fallen_short) = (Rig::tiny(), VolumeSet::default(), false);
    for round in 0..ROUNDS {
        let numbers = (0..NUMBERS).filter(|it| mix(*it) % ROUNDS == round);
        let news: VolumeSet = numbers.map(|it| VolumeId(VolumeId::LAST.0 - it)).collect();
        let durable = all.clone();
        all.extend(news.runs());
        rig.store.keep_all_deletions(&map_without(&all));
        loop {
            rig.submit();
            let Some(id) = rig.disk.in_flight().next() else { break };
            rig.complete(id);
            match all_deletions(&rig.after_power_cut(round)) {
                Some(kept) => assert!(durable.runs().all(|run| kept.covers(&run))),
                None => has_fallen_short = true,
            }
        }
        rig.checkpoint();
        rig = rig.after_power_cut(round);
    }
    assert!(has_fallen_short && all_deletions(&rig) == Some(all));
}

/// Deletes so many numbers, none of them beside another.
fn delete(map: &mut Map, step: u64, count: u64) -> VolumeSet {
    let news: VolumeSet = (0..count).map(|it| VolumeId((step + 1) << 32 | it << 16)).collect();
    news.runs().flatten().for_each(|it| map.note_deleted(VolumeId(it)));
    news
}

/// The power fails between any two writes, the node misses steps, and the monitors are restored.
#[test]
fn it_never_claims_a_deletion_that_it_has_lost() {
    let mut has_forgotten = false;
    for (seed, format) in (0..6).flat_map(|it| [(it, Format::NINE), (it, Format::TEN)]) {
        let (mut rig, mut map, mut steps) = (Rig::tiny(), Map::default(), Vec::new());
        map.settings.format = format;
        let mut is_told = true;
        for step in 0..60 {
            let roll = |what: u64, sides: u64| mix(seed << 32 | step << 8 | what) % sides;
            if roll(0, 16) == 0 {
                (map.settings.restores, is_told) = (map.settings.restores + 1, false);
            }
            if roll(1, 4) > 0 {
                let news = delete(&mut map, step, 1 << roll(2, 14));
                steps.push((map.tally(), news.clone()));
                if is_told {
                    rig.store.keep_deletions(&news, &map);
                }
            }
            if !is_told && roll(3, 4) > 0 || roll(4, 8) == 0 {
                rig.store.keep_all_deletions(&map);
                is_told = true;
            }
            if roll(5, 4) == 0 {
                rig.checkpoint();
            }
            for turn in 0..roll(6, 12) {
                rig.submit();
                let due: Vec<_> = rig.disk.in_flight().collect();
                let at = roll(8 + turn, due.len().max(1) as u64);
                due.into_iter().zip(0..).filter(|it| it.1 == at).for_each(|it| rig.complete(it.0));
            }
            let restarted = rig.after_power_cut(step);
            let (known, recall) = restarted.store.deletions();
            has_forgotten |= recall.after > Tally::default();
            assert!(known.runs().all(|run| map.deleted.covers(&run)));
            for (_, news) in steps.iter().filter(|it| recall.after < it.0 && it.0 <= recall.until) {
                assert!(news.runs().all(|run| known.covers(&run)), "seed {seed}, step {step}");
            }
            if roll(7, 5) == 0 {
                (rig, is_told) = (restarted, false);
            }
        }
    }
    assert!(has_forgotten);
}

/// Otherwise a rolling restart would have a backup from just before it refused.
#[test]
fn it_still_speaks_for_the_latest_after_one_deletion_while_its_node_was_stopped() {
    let (mut rig, mut map) = (Rig::tiny(), map_without(&scattered(2)));
    map.settings.format = Format::TEN;
    rig.store.keep_all_deletions(&map);
    let (backup, mut is_enough) = (map.tally(), Vec::new());
    for step in 0..2 {
        let news = delete(&mut map, step, 1);
        match step {
            0 => rig.store.keep_deletions(&news, &map),
            _ => rig.store.keep_all_deletions(&map),
        }
        rig.settle();
        rig.checkpoint();
        rig = rig.after_power_cut(step);
        is_enough.push(backup.is_completed_by([rig.store.deletions().1].into_iter()));
    }
    assert_eq!(is_enough, [true; 2]);
}
