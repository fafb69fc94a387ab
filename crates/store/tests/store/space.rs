//! What takes space, and how it is given back.

use ballast_cast::Cast;
use ballast_map::{ChunkKey, SEGMENT_SIZE, Span, VolumeId, VolumeSet, mix};
use ballast_store::device::Device;
use ballast_store::testing::{SimDisk, areas, twins};
use ballast_store::{Config, Segment, Store, Want};
use ballast_wire::{Checksum, Op};

use crate::rig::{DISK_SIZE, GROUP, KEY, Rig, blocks};

fn key(index: u32) -> ChunkKey {
    ChunkKey { index, ..KEY }
}

fn data_blocks(rig: &Rig) -> usize {
    let start = areas(DISK_SIZE, &rig.config).data;
    rig.disk.written().into_iter().filter(|offset| *offset >= start).count()
}

#[test]
fn a_lone_block_takes_one_segment() {
    let mut rig = Rig::tiny();
    (0..3).for_each(|layer| drop(rig.write(ChunkKey { layer, ..KEY }, Span::block(70), 1)));
    assert_eq!(rig.store.used_segments(), 3);
    assert_eq!(rig.store.segments(KEY)[..3], [Segment::Absent, Segment::Stored, Segment::Absent]);
    rig.write(key(1), Span::block(0), 1);
    assert!(rig.store.layers(KEY).map(|it| it.key.layer).eq(0..3));
}

#[test]
fn zeroed_blocks_are_told_from_absent_ones_and_whole_segments_of_them_are_free() {
    let mut rig = Rig::tiny();
    rig.apply(KEY, Op::Mask(Span { first: 63, count: 65 }));
    assert_eq!(rig.store.segments(KEY)[..3], [Segment::Stored, Segment::Zeroed, Segment::Absent]);
    let written = rig.write(KEY, Span::block(65), 1).sums[0];
    let (hole, zeroed) = (Checksum::HOLE, Checksum::ZEROED);
    for _ in 0..2 {
        let found = rig.read(KEY, Span { first: 62, count: 5 }, Want::Data).sums;
        assert_eq!(found[..], [hole, zeroed, zeroed, written, zeroed]);
        rig.checkpoint();
        rig = rig.after_power_cut(0);
    }
}

#[test]
fn a_segment_is_freed_and_discarded_however_it_was_trimmed() {
    let mut rig =
        Rig::format(DISK_SIZE, Config { loose_checksums: 0, ..Config::tiny() }).with_group();
    (0..3).for_each(|segment| drop(rig.write(KEY, Span::segment(segment), 1)));
    rig.checkpoint();
    rig.apply(KEY, Op::Zero(Span::segment(0)));
    assert_eq!(rig.store.used_segments(), 2);
    for block in 64..191 {
        rig.apply(KEY, Op::Zero(Span::block(block)));
        if block % 50 == 0 {
            rig.checkpoint();
            rig = rig.after_power_cut(0);
        }
        rig.reclaim();
    }
    assert_eq!((rig.store.used_segments(), data_blocks(&rig)), (1, 64));
    assert_eq!(rig.read(KEY, Span::block(191), Want::Data), blocks(KEY, Span::block(191), 1));
}

/// Its last block has just been trimmed, and only its page says that the rest are holes.
fn with_an_emptied_segment() -> Rig {
    let mut rig =
        Rig::format(DISK_SIZE, Config { loose_checksums: 0, ..Config::tiny() }).with_group();
    rig.write(KEY, Span::block(5), 1);
    rig.checkpoint();
    rig = rig.after_power_cut(0);
    rig.apply(KEY, Op::Zero(Span::block(5)));
    assert_eq!(rig.store.used_segments(), 1);
    rig
}

#[test]
fn a_segment_is_freed_unless_both_twins_of_its_page_are_damaged() {
    let harms: [fn(&mut SimDisk, u64); 2] =
        [SimDisk::spoil_sector, |disk, at| disk.flip_bit(at, 0)];
    for harm in harms {
        for (damaged, used) in [(0..1, 0), (1..2, 0), (0..2, 1)] {
            let mut rig = with_an_emptied_segment();
            for page in twins(&rig.store) {
                page[damaged.clone()].iter().for_each(|&at| harm(&mut rig.disk, at));
            }
            rig.reclaim();
            assert_eq!(rig.store.used_segments(), used);
        }
    }
}

#[test]
fn and_though_its_page_is_folded_while_it_is_being_read() {
    let mut rig = with_an_emptied_segment();
    rig.settle();
    rig.store.reclaim();
    let read = rig.store.poll_io().unwrap();
    rig.checkpoint();
    rig.disk.submit(read);
    rig.settle();
    rig.reclaim();
    assert_eq!(rig.store.used_segments(), 0);
}

#[test]
fn each_call_discards_a_little_and_a_refusal_is_no_fault() {
    let mut rig = Rig::format(1 << 30, Config::for_disk(1 << 30)).with_group();
    (0..100).for_each(|index| drop(rig.write(key(index), Span::block(0), 1)));
    rig.store.remove(GROUP);
    assert!(!rig.store.reclaim(), "the last checkpoint counts on them");
    rig.checkpoint();
    rig.store.reclaim();
    rig.settle();
    assert_eq!(rig.store.stats().bytes_discarded, 16 * SEGMENT_SIZE);
    rig.store.reclaim();
    let io = rig.store.poll_io().unwrap();
    rig.store.handle_io(io.id, Err(std::io::ErrorKind::Unsupported.into()));
    assert!(!rig.store.reclaim() && !rig.store.is_faulty());
}

#[test]
fn the_discards_that_are_owed_outlive_any_number_of_restarts() {
    let mut rig = Rig::tiny();
    (0..12).for_each(|index| drop(rig.write(key(index), Span::block(0), 1)));
    rig.checkpoint();
    (1..12).for_each(|index| _ = rig.apply(key(index), Op::Zero(Span::WHOLE)));
    for tag in 2..40 {
        rig.write(key(0), Span::block(0), tag);
        rig.checkpoint();
        rig = rig.after_power_cut(tag);
    }
    assert_eq!(data_blocks(&rig), 12);
    rig.reclaim();
    assert_eq!(data_blocks(&rig), 1);
}

#[test]
fn a_full_disk_takes_overwrites_and_trims_and_a_write_behind_a_trim_keeps_its_room() {
    let mut rig = Rig::tiny();
    let capacity = rig.store.capacity_segments();
    (0..capacity)
        .for_each(|at| drop(rig.write(key(at / 2), Span::block(at.exact::<u16>() % 2 * 64), 1)));
    let write = |key, span| Op::Write(blocks(key, span, 2));
    let is_refused = |rig: &mut Rig| {
        let entry = rig.next_entry(GROUP, key(999), write(key(999), Span::block(0)));
        rig.store.append(GROUP, entry).is_err()
    };
    assert!(is_refused(&mut rig));
    (0..40).for_each(|tag| drop(rig.write(KEY, Span::segment(0), tag)));
    for op in [Op::Zero(Span::segment(0)), write(KEY, Span::block(1))] {
        rig.store.append(GROUP, rig.next_entry(GROUP, KEY, op)).unwrap();
    }
    rig.store.commit(GROUP, rig.store.log(GROUP).unwrap().commit.sequence + 1);
    assert!(is_refused(&mut rig));
    rig.store.commit(GROUP, u64::MAX);
    assert_eq!(rig.read(KEY, Span { first: 0, count: 2 }, Want::Data).sums[0], Checksum::HOLE);
}

#[test]
fn a_store_grows_with_its_disk() {
    let mut rig = Rig::tiny();
    let mut index = 0;
    for _ in 0..3 {
        while rig.store.free_segments() > 0 {
            rig.write(key(index), Span::block(5), index.into());
            index += 1;
        }
        rig.disk.grow(64 << 20);
        rig = rig.after_power_cut(0);
        assert!(rig.store.free_segments() > 240 && !rig.store.was_damaged());
    }
    for index in 0..index {
        let expected = blocks(key(index), Span::block(5), index.into());
        assert_eq!(rig.read(key(index), Span::block(5), Want::Data), expected);
    }
}

#[test]
fn deleted_volumes_and_trimmed_segments_are_shed_with_no_write_and_nothing_else_is() {
    let mut rig = Rig::tiny();
    let doomed = |index| ChunkKey { volume: VolumeId(2), index, layer: 0 };
    let kept: Vec<_> = (0..4).map(|at| rig.write(key(at), Span::block(0), 1)).collect();
    (0..4).for_each(|at| drop(rig.write(doomed(at), Span::block(0), 1)));
    rig.checkpoint();
    // Only the journal knows that an extent is free, and that another has a new owner.
    rig.apply(key(3), Op::Zero(Span::WHOLE));
    rig.apply(doomed(3), Op::Zero(Span::WHOLE));
    let late = rig.write(key(9), Span::segment(0), 2);
    rig.store.sync();
    rig.settle();
    let before = data_blocks(&rig);

    let mut deleted = VolumeSet::default();
    deleted.insert(VolumeId(2));
    Store::recover(&mut rig.disk, &rig.config).unwrap().shed(&mut rig.disk, &deleted).unwrap();
    rig.disk.flush().unwrap();
    assert_eq!(before - data_blocks(&rig), 5);
    let mut rig = rig.after_power_cut(0);
    for (at, blocks) in (0..3).zip(kept) {
        assert_eq!(rig.read(key(at), Span::block(0), Want::Data), blocks);
    }
    assert_eq!(rig.read(key(9), Span::segment(0), Want::Data), late);
}

/// The shed volume may come back too, with an old backup of the monitors.
#[test]
fn shedding_after_a_torn_write_harms_no_other_volume_and_gives_no_wrong_bytes() {
    let doomed = |index| ChunkKey { volume: VolumeId(2), index, layer: 0 };
    let mut deleted = VolumeSet::default();
    deleted.insert(VolumeId(2));
    for seed in 0..200 {
        let mut rig = Rig::tiny();
        for step in 0..40 + seed % 7 {
            let dice = mix(seed << 8 | step);
            let key = [key, doomed][(dice & 1) as usize]((dice >> 8 & 3).exact());
            let span = [Span::block(3), Span::segment(0)][(dice >> 1 & 1) as usize];
            match dice >> 16 & 7 {
                0 => rig.checkpoint(),
                1 | 2 => _ = rig.apply(key, Op::Zero(Span::WHOLE)),
                _ => _ = rig.write(key, span, dice),
            }
            rig.store.sync();
            if step < 38 { rig.settle() } else { rig.submit() }
        }
        rig.disk.power_cut(seed);
        let mut unshed = rig.after_power_cut(0);
        Store::recover(&mut rig.disk, &rig.config).unwrap().shed(&mut rig.disk, &deleted).unwrap();
        let mut shed = rig.after_power_cut(seed);
        for at in 0..4 {
            let read = |rig: &mut Rig, key| rig.read(key, Span::segment(0), Want::Data);
            assert_eq!(read(&mut shed, key(at)), read(&mut unshed, key(at)), "seed {seed}");
            let (left, before) = (read(&mut shed, doomed(at)), read(&mut unshed, doomed(at)));
            let is_honest = |(left, before): ((_, Checksum, _), _)| {
                left == before || left.1 == Checksum::DAMAGED
            };
            assert!(left.iter().zip(before.iter()).all(is_honest), "seed {seed}");
        }
    }
}
