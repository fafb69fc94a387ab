//! Whatever the disk does to the store's bytes, it shows: never stale data, never a false hole.

use ballast_map::{ChunkKey, GatewayId, Incarnation, Span};
use ballast_store::device::{Device, IoClass, IoOp};
use ballast_store::testing::{Areas, SimDisk, WriteFault, areas};
use ballast_store::{Config, OpenError, ReadId, Scrubbed, Store, Want};
use ballast_wire::{Checksum, CopyState, Entry, Op, Position, RequestId};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::model::{Model, WINDOW};
use crate::power_cuts::for_seeds;
use crate::rig::{DISK_SIZE, GROUP, KEY, Rig, SECRET, blocks};
use crate::workload::Workload;

const ONE: Span = Span { first: 5, count: 1 };

/// Every checksum goes to its page at the next checkpoint.
fn rig_with_pages() -> Rig {
    Rig::format(DISK_SIZE, Config { loose_checksums: 0, ..Config::tiny() }).with_group()
}

/// Settles, and returns the offsets of the writes of one class. The first `lost` of them are lost.
pub fn watch(rig: &mut Rig, class: IoClass, lost: usize) -> Vec<u64> {
    let mut offsets = Vec::new();
    while let Some(io) = rig.store.poll_io() {
        if let IoOp::Write { offset, .. } = io.op
            && io.class == class
        {
            if offsets.len() < lost {
                rig.disk.mishandle_next_write(WriteFault::Lost);
            }
            offsets.push(offset);
        }
        let id = io.id;
        rig.disk.submit(io);
        rig.complete(id);
    }
    offsets
}

/// Writes one block, and returns where its checkpoint puts the data, page, twin, image, logs and roots.
fn write_through(rig: &mut Rig, tag: u64, lost: usize) -> [u64; 7] {
    rig.write(KEY, ONE, tag);
    rig.store.checkpoint();
    watch(rig, IoClass::Apply, lost).try_into().unwrap()
}

fn scrub(rig: &mut Rig) -> Scrubbed {
    rig.store.scrub_metadata();
    rig.settle();
    rig.store.poll_scrub().unwrap()
}

fn sum(rig: &mut Rig, span: Span, want: Want) -> Checksum {
    rig.read(KEY, span, want).sums[0]
}

#[test]
fn a_flipped_block_reads_damaged_until_it_is_patched() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, Span { first: 4, count: 3 }, 1);
    rig.checkpoint();
    for offset in rig.disk.find(&written.slice(ONE).data) {
        rig.disk.flip_bit(offset, 777);
    }
    let found = rig.read(KEY, written.span(), Want::Data);
    assert_eq!(found.sums[..], [written.sums[0], Checksum::DAMAGED, written.sums[2]]);
    assert!(found.verify(&SECRET, KEY));
    assert_eq!(sum(&mut rig, ONE, Want::Verified), Checksum::DAMAGED);

    rig.store.patch(KEY, written.slice(ONE)).unwrap();
    rig.settle();
    assert_eq!(rig.after_power_cut(0).read(KEY, written.span(), Want::Data), written);
}

#[test]
fn losing_both_a_block_and_its_page_shows() {
    let mut rig = rig_with_pages();
    // Twice, so that both sides of the page hold something plausible.
    write_through(&mut rig, 1, 0);
    write_through(&mut rig, 2, 0);
    write_through(&mut rig, 1, 3);
    assert_eq!(sum(&mut rig, ONE, Want::Data), Checksum::DAMAGED);
    assert_eq!(sum(&mut rig.after_power_cut(0), ONE, Want::Data), Checksum::DAMAGED);
    write_through(&mut rig, 3, 3);
    assert_eq!(sum(&mut rig.after_power_cut(0), ONE, Want::Data), Checksum::DAMAGED);
}

#[test]
fn a_damaged_page_is_no_hole_and_heals_block_by_block() {
    let mut rig = rig_with_pages();
    let [_, page, twin, ..] = write_through(&mut rig, 1, 0);
    let wipe = |rig: &mut Rig| [page, twin].map(|at| rig.disk.write(at, &[0; 4096]).unwrap());
    wipe(&mut rig);
    assert!(sum(&mut rig, ONE, Want::Data).has_bytes(), "the cache has the page");
    assert_eq!(sum(&mut rig, ONE, Want::Verified), Checksum::DAMAGED);

    let mut rig = rig.after_power_cut(1);
    wipe(&mut rig);
    let written = rig.write(KEY, Span::block(4), 2);
    rig.store.patch(KEY, ballast_wire::Blocks::filled(Span::block(6), Checksum::HOLE)).unwrap();
    rig.checkpoint();
    let found = rig.after_power_cut(0).read(KEY, Span { first: 4, count: 3 }, Want::Verified);
    assert_eq!(found.sums[..], [written.sums[0], Checksum::DAMAGED, Checksum::HOLE]);
}

#[test]
fn a_page_that_is_damaged_or_stale_costs_nothing_while_its_twin_is_sound() {
    let harms: [fn(&mut SimDisk, u64); 2] =
        [SimDisk::spoil_sector, |disk, at| disk.flip_bit(at, 0)];
    for harm in harms {
        let mut rig = rig_with_pages();
        let [_, page, ..] = write_through(&mut rig, 1, 0);
        harm(&mut rig.disk, page);
        assert_eq!(rig.after_power_cut(0).read(KEY, ONE, Want::Data), blocks(KEY, ONE, 1));
    }
    let mut rig = rig_with_pages();
    write_through(&mut rig, 1, 0);
    write_through(&mut rig, 2, 0);
    rig.write(KEY, Span::block(4), 3);
    rig.store.checkpoint();
    // The new block and the page, but not the twin.
    watch(&mut rig, IoClass::Apply, 2);
    assert_eq!(rig.after_power_cut(0).read(KEY, ONE, Want::Data), blocks(KEY, ONE, 2));
}

#[test]
fn a_verified_read_has_either_twin_written_again() {
    for damaged in 0..2 {
        let mut rig = rig_with_pages();
        let [_, twins @ .., _, _, _, _] = write_through(&mut rig, 1, 0);
        rig.disk.spoil_sector(twins[damaged]);
        assert!(sum(&mut rig, ONE, Want::Verified).has_bytes());
        rig.checkpoint();
        rig.disk.spoil_sector(twins[1 - damaged]);
        assert_eq!(rig.after_power_cut(0).read(KEY, ONE, Want::Data), blocks(KEY, ONE, 1));
        rig.store.checkpoint();
        assert!(rig.store.poll_io().is_none(), "once is enough");
    }
}

#[test]
fn a_checkpoint_that_mends_twins_leaves_the_standing_side_alone() {
    let mut rig = rig_with_pages();
    // Two pages, with eight extents each.
    let firsts = || (0..16).map(|segment| Span::block(segment * 64));
    firsts().for_each(|span| drop(rig.write(KEY, span, 1)));
    rig.store.checkpoint();
    let Areas { pages, twins, .. } = areas(DISK_SIZE, &rig.config);
    for page in watch(&mut rig, IoClass::Apply, 0) {
        if (pages..twins).contains(&page) {
            rig.disk.spoil_sector(page);
        }
    }
    rig.read(KEY, Span::WHOLE, Want::Verified);
    rig.write(KEY, Span::block(8 * 64 + 1), 2);
    rig.store.checkpoint();
    // The newest operation always ends first, so the second page is done before the first.
    loop {
        rig.submit();
        let Some(id) = rig.disk.in_flight().last() else { return };
        rig.complete(id);
        for mut after in (0..8).map(|seed| rig.after_power_cut(seed)) {
            firsts().for_each(|it| assert_eq!(after.read(KEY, it, Want::Data), blocks(KEY, it, 1)));
        }
    }
}

#[test]
fn a_fold_takes_each_extents_checksums_from_the_twin_that_has_them() {
    let mut rig = rig_with_pages();
    let other = rig.write(KEY, Span::block(64), 1);
    rig.write(KEY, ONE, 1);
    rig.store.checkpoint();
    let [_, _, page, twin, ..] = watch(&mut rig, IoClass::Apply, 0)[..] else { panic!("too few") };
    rig.disk.flip_bit(page, 0);
    rig.disk.flip_bit(twin + 512, 0);

    let mut rig = rig.after_power_cut(0);
    rig.write(KEY, Span::block(4), 2);
    rig.checkpoint();
    [page, twin].into_iter().for_each(|at| rig.disk.spoil_sector(at));
    let mut rig = rig.after_power_cut(0);
    assert_eq!(rig.read(KEY, ONE, Want::Data), blocks(KEY, ONE, 1));
    assert_eq!(rig.read(KEY, other.span(), Want::Data), other);
}

#[test]
fn a_page_that_is_misread_once_is_not_written_back() {
    let mut rig = rig_with_pages();
    let written = rig.write(KEY, ONE, 1);
    rig.checkpoint();
    let mut rig = rig.after_power_cut(1);
    rig.write(KEY, Span::block(4), 2);
    rig.store.checkpoint();
    while let Some(io) = rig.store.poll_io() {
        let id = io.id;
        rig.disk.submit(io);
        let garbled = rig.disk.complete(id).unwrap().iter().map(|byte| !byte).collect();
        rig.store.handle_io(id, Ok(garbled));
    }
    assert_eq!(rig.after_power_cut(2).read(KEY, ONE, Want::Data), written);
}

#[test]
fn a_damaged_batch_is_told_from_a_torn_end() {
    let mut rig = Rig::tiny();
    let mut batches = Vec::new();
    for tag in 0..3 {
        rig.apply(KEY, Op::Write(blocks(KEY, ONE, tag)));
        batches.extend(watch(&mut rig, IoClass::Journal, 0));
    }
    rig.disk.flip_bit(batches[2] + 4096, 0);
    assert!(!rig.after_power_cut(0).store.was_damaged());

    rig.disk.flip_bit(batches[1] + 4096, 0);
    let mut rig = rig.after_power_cut(0);
    assert!(rig.store.was_damaged());
    assert!(rig.read(KEY, ONE, Want::Data).is_damaged());
    rig.checkpoint();

    let mut rig = rig.after_power_cut(0);
    rig.store.set_incarnation(Incarnation(2));
    assert!(rig.store.was_damaged());
    rig.settle();
    assert!(!rig.store.was_damaged() && !rig.after_power_cut(0).store.was_damaged());
}

/// A file in which every block of zeroes is a hole. It counts the bytes that are read.
struct Sparse(SimDisk, usize);

impl Device for Sparse {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn skip_holes(&self, offset: u64) -> u64 {
        let data = self.0.written().into_iter().filter(|it| *it >= offset - offset % 4096).min();
        data.unwrap_or(self.size())
    }

    fn read(&mut self, offset: u64, len: usize) -> std::io::Result<bytes::Bytes> {
        self.1 += len;
        self.0.read(offset, len)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> std::io::Result<()> {
        self.0.write(offset, data)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.0.flush()
    }
}

#[test]
fn a_journals_holes_are_not_read_and_hide_no_batch_beyond_them() {
    let config = Config { journal_bytes: 64 << 20, ..Config::tiny() };
    let mut rig = Rig::format(1 << 30, config.clone()).with_group();
    let recover = |rig: &Rig| {
        let mut file = Sparse(rig.disk.clone(), 0);
        (Store::recover(&mut file, &config).unwrap().lacks_records(), file.1)
    };
    let (lacks_records, read) = recover(&rig);
    assert!(!lacks_records && read < 32 << 20, "{read}");

    // These leave a hole that is longer than anything read ahead.
    for tag in 0..400 {
        rig.apply(KEY, Op::Write(blocks(KEY, Span { first: 0, count: 4 }, tag)));
        watch(&mut rig, IoClass::Journal, 1);
    }
    rig.write(KEY, ONE, 1);
    assert!(recover(&rig).0);
}

/// Loses the next batch, and cuts the power after each operation that follows. `ONE` must then be
/// sound, unless the store says that it was damaged.
fn lose_a_batch(mut rig: Rig) {
    rig.disk.mishandle_next_write(WriteFault::Lost);
    loop {
        rig.submit();
        let Some(id) = rig.disk.in_flight().next() else { return };
        rig.complete(id);
        for mut after in (0..8).map(|seed| rig.after_power_cut(seed)) {
            let is_sound = sum(&mut after, ONE, Want::Verified) != Checksum::DAMAGED;
            assert!(is_sound || after.store.was_damaged());
        }
    }
}

#[test]
fn a_lost_batch_that_a_checkpoint_has_acted_on_is_no_torn_end() {
    let mut rig = rig_with_pages();
    write_through(&mut rig, 1, 0);
    rig.apply(KEY, Op::Write(blocks(KEY, ONE, 2)));
    rig.store.checkpoint();
    lose_a_batch(rig);
}

#[test]
fn a_lost_batch_that_a_rebuild_has_acted_on_is_no_torn_end() {
    let mut rig = rig_with_pages();
    write_through(&mut rig, 1, 0);
    rig.store.set_state(GROUP, CopyState::Incomplete);
    rig.store.set_version(KEY, Position::UNSYNCED).unwrap();
    rig.store.patch(KEY, blocks(KEY, Span { first: 0, count: 64 }, 2)).unwrap();
    lose_a_batch(rig);
}

#[test]
fn a_damaged_extent_in_a_tail_costs_its_entry_the_bytes_until_they_are_restored() {
    let mut rig = Rig::tiny();
    let write = Op::Write(blocks(KEY, Span { first: 64, count: 64 }, 1));
    let entry = rig.next_entry(GROUP, KEY, write);
    rig.store.append(GROUP, entry.clone()).unwrap();
    let extent = watch(&mut rig, IoClass::Journal, 0)[0];
    rig.disk.flip_bit(extent + 9000, 0);
    for is_restored in [false, true] {
        let mut rig = rig.after_power_cut(0).after_power_cut(0);
        assert!(!rig.store.was_damaged() && rig.store.log(GROUP).unwrap().tail[0].has_lost_bytes());
        if is_restored {
            rig.store.restore(GROUP, entry.clone());
        }
        rig.store.commit(GROUP, entry.position.sequence);
        rig.checkpoint();
        let found = rig.after_power_cut(0).read(KEY, entry.span().unwrap(), Want::Data);
        let damaged = found.sums.iter().filter(|sum| **sum == Checksum::DAMAGED).count();
        assert_eq!(damaged, usize::from(!is_restored));
        assert!(found.verify(&SECRET, KEY));
    }
}

#[test]
fn a_damaged_image_keeps_the_data_but_trusts_none_of_it() {
    let config = Config { loose_checksums: 0, ..Config::for_disk(1 << 30) };
    let mut rig = Rig::format(1 << 30, config).with_group();
    write_through(&mut rig, 1, 0);
    // So many that the image has several frames, and the damaged one is neither end.
    for index in 1..3000 {
        rig.store.set_version(ChunkKey { index, ..KEY }, Position::UNSYNCED).unwrap();
    }
    rig.store.checkpoint();
    let image = *watch(&mut rig, IoClass::Apply, 0).iter().nth_back(4).unwrap();
    rig.disk.flip_bit(image + 60, 0);

    let mut rig = rig.after_power_cut(0).after_power_cut(0);
    assert!(rig.store.was_damaged());
    assert_eq!(rig.store.log(GROUP).unwrap().state, CopyState::Unfinished);
    assert_eq!(rig.store.chunks(GROUP, None).next(), Some((KEY, Position::UNSYNCED)));
    assert_eq!(rig.read(KEY, ONE, Want::Data), blocks(KEY, ONE, 1));
}

#[test]
fn a_copy_is_suspect_from_any_lost_record_until_it_is_completed() {
    let is_suspect = |rig: &Rig| rig.store.log(GROUP).unwrap().is_suspect;
    let mut rig = Rig::tiny();
    rig.write(KEY, ONE, 1);
    rig.store.sync();
    let batch = watch(&mut rig, IoClass::Journal, 0)[0];
    rig.write(KEY, ONE, 2);
    rig.disk.flip_bit(batch + 20, 0);

    let mut rig = rig.after_power_cut(0);
    assert!(is_suspect(&rig) && rig.store.version(KEY) == Position::UNSYNCED);
    rig.store.set_incarnation(Incarnation(2));
    rig.store.reset(GROUP, CopyState::Incomplete, Position::ZERO, Default::default());
    rig.store.split(1);
    rig.settle();
    assert!(is_suspect(&rig.after_power_cut(0)));
    rig.checkpoint();
    assert!(is_suspect(&rig.after_power_cut(0)));
    rig.store.set_state(GROUP, CopyState::Complete);
    rig.settle();
    assert!(!is_suspect(&rig.after_power_cut(0)));
}

#[test]
fn scrub_counts_and_rewrites_damaged_metadata() {
    let mut rig = rig_with_pages();
    let [.., image, _, root, _] = write_through(&mut rig, 1, 0);
    assert_eq!(scrub(&mut rig), Scrubbed { checked: 3, repaired: 0 });
    rig.disk.flip_bit(image + 60, 0);
    rig.disk.flip_bit(root + 2000, 0);
    assert_eq!(scrub(&mut rig).repaired, 2);
    assert_eq!(scrub(&mut rig).repaired, 0);
    assert!(!rig.after_power_cut(0).store.was_damaged());
}

#[test]
fn one_sector_of_the_roots_is_enough() {
    let mut rig = rig_with_pages();
    let [.., first, second] = write_through(&mut rig, 1, 0);
    rig.disk.write(first, &[0xff; 4096]).unwrap();
    (0..7).for_each(|sector| rig.disk.flip_bit(second + sector * 512 + 20, 0));
    let mut rig = Rig::open(rig.disk, rig.config);
    assert!(!rig.store.was_damaged());
    assert_eq!(scrub(&mut rig).repaired, 0);
}

#[test]
fn a_read_error_is_damage_and_a_write_error_is_final() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, ONE, 1);
    rig.checkpoint();
    let fail_next = |rig: &mut Rig| {
        rig.submit();
        let id = rig.disk.in_flight().next().unwrap();
        rig.store.handle_io(id, rig.disk.fail(id));
    };
    rig.store.read(ReadId(1), KEY, ONE, Want::Data);
    fail_next(&mut rig);
    // It then tries the label.
    rig.settle();
    assert!(rig.store.poll_read().unwrap().1.is_damaged() && !rig.store.is_unreadable());
    assert!(rig.store.stats().read_errors == 1 && !rig.store.is_faulty());

    let ticket = rig.store.sync();
    rig.submit();
    rig.store.sync();
    fail_next(&mut rig);
    rig.store.sync();
    rig.checkpoint();
    assert!(rig.store.is_faulty() && rig.store.durable() < ticket);
    assert_eq!(rig.read(KEY, ONE, Want::Data), written);
}

#[test]
fn no_single_unreadable_sector_keeps_the_store_from_opening() {
    let mut rig = rig_with_pages();
    write_through(&mut rig, 1, 0);
    rig.store.split(1);
    let write = Op::Write(blocks(KEY, Span { first: 64, count: 64 }, 1));
    rig.store.append(KEY.group(1), rig.next_entry(KEY.group(1), KEY, write)).unwrap();
    rig.settle();
    for offset in rig.disk.written() {
        let mut disk = rig.disk.clone();
        disk.spoil_sector(offset);
        let mut rig = Rig::open(disk, rig.config.clone());
        assert!(sum(&mut rig, ONE, Want::Data) != Checksum::HOLE || rig.store.was_damaged());
    }
}

#[test]
fn an_unreadable_sector_that_held_nothing_costs_nothing() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, ONE, 1);
    rig.store.sync();
    let batch = watch(&mut rig, IoClass::Journal, 0)[0];
    [1, 2, 40].into_iter().for_each(|blocks| rig.disk.spoil_sector(batch + blocks * 4096));
    let mut rig = rig.after_power_cut(0);
    assert!(!rig.store.was_damaged());
    assert_eq!(rig.read(KEY, ONE, Want::Data), written);
}

#[test]
fn nor_does_a_long_run_of_them() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, ONE, 1);
    rig.store.sync();
    let batch = watch(&mut rig, IoClass::Journal, 0)[0];
    (1..100).for_each(|blocks| rig.disk.spoil_sector(batch + blocks * 4096));
    let mut rig = rig.after_power_cut(0);
    assert!(!rig.store.was_damaged());
    assert_eq!(rig.read(KEY, ONE, Want::Data), written);
}

#[test]
fn a_disk_that_fails_most_reads_is_refused_and_not_taken_for_empty() {
    let mut rig = Rig::tiny();
    rig.write(KEY, ONE, 1);
    (1 << 20..DISK_SIZE).step_by(512).for_each(|offset| rig.disk.spoil_sector(offset));
    assert!(matches!(Store::open(&mut rig.disk, &rig.config), Err(OpenError::Io(_))));
}

#[test]
fn an_unreadable_sector_of_data_costs_one_block() {
    let mut rig = Rig::tiny();
    let written = rig.write(KEY, Span { first: 0, count: 64 }, 1);
    rig.checkpoint();
    rig.disk.find(&written.slice(ONE).data).into_iter().for_each(|at| rig.disk.spoil_sector(at));
    let mut expected = written.sums.clone();
    expected[usize::from(ONE.first)] = Checksum::DAMAGED;
    let found = rig.read(KEY, written.span(), Want::Data);
    assert!(found.sums == expected && found.verify(&SECRET, KEY));

    rig.store.patch(KEY, written.slice(ONE)).unwrap();
    rig.checkpoint();
    assert_eq!(rig.read(KEY, written.span(), Want::Verified).sums, written.sums);
}

#[test]
fn an_unreadable_page_of_a_busy_chunk_does_not_stop_the_folding_of_others() {
    let mut rig = rig_with_pages();
    let [_, page, twin, ..] = write_through(&mut rig, 1, 0);
    // The rest of the page's extents, so that the other chunk's checksums go in another.
    (1..8).for_each(|segment| drop(rig.write(KEY, Span::block(segment * 64), 1)));
    rig.checkpoint();
    for side in [page, twin] {
        let other_side = rig.disk.written().into_iter().filter(|at| *at > side).min().unwrap();
        rig.disk.spoil_sector(other_side);
    }
    let mut rig = rig.after_power_cut(0);
    for tag in 2..6 {
        rig.write(KEY, Span { first: 8, count: 40 }, tag);
        let other = ChunkKey { index: 1, ..KEY };
        let folded = rig.write(other, Span::block(600), tag).sums[0].0.to_le_bytes();
        rig.checkpoint();
        let is_page = |at| rig.disk.clone().read(at, 4096).is_ok_and(|it| it[192..200] == folded);
        assert!(rig.disk.written().into_iter().any(is_page), "write {tag}");
    }
}

#[test]
fn a_power_cut_that_garbles_whatever_is_in_flight_spares_one_root() {
    let mut rig = Rig::tiny();
    rig.write(KEY, ONE, 1);
    rig.store.checkpoint();
    loop {
        rig.submit();
        (0..64).for_each(|seed| assert!(!rig.after_power_cut(seed).store.was_damaged()));
        let Some(id) = rig.disk.in_flight().next() else { break };
        rig.complete(id);
    }
}

#[test]
fn the_requests_of_gateways_that_have_ended_are_forgotten() {
    let mut rig = Rig::tiny();
    let request = |number| {
        let (gateway, incarnation) = (GatewayId { number, lane: 0 }, Incarnation(1));
        RequestId { gateway, incarnation, number: 1, settled: 0, since: 1 }
    };
    for number in 0..2 {
        let entry =
            Entry { request: Some(request(number)), ..rig.next_entry(GROUP, KEY, Op::Noop) };
        rig.store.append(GROUP, entry).unwrap();
    }
    rig.store.commit(GROUP, u64::MAX);
    rig.store.forget_gateways(|gateway, _| gateway.number == 0, |_| true);
    rig.checkpoint();
    let store = rig.after_power_cut(0).store;
    let requests = &store.log(GROUP).unwrap().requests;
    assert!(!requests.contains(request(0)) && requests.contains(request(1)));
}

/// Flips a bit or spoils a sector now, or spoils the next write.
fn harm(run: &mut Workload) {
    let somewhere = *run.rig.disk.written().choose(&mut run.rng).unwrap();
    let disk: &mut SimDisk = &mut run.rig.disk;
    match run.rng.random_range(0..5) {
        4 => disk.spoil_sector(somewhere + run.rng.random_range(0..4096)),
        0 => disk.flip_bit(somewhere, run.rng.random_range(0..8 * 100)),
        1 => disk.flip_bit(somewhere, run.rng.random_range(0..8 * 4096)),
        2 => disk.mishandle_next_write(WriteFault::Lost),
        _ => disk.mishandle_next_write(WriteFault::Misdirected(somewhere)),
    }
}

#[test]
fn random_harm_never_gives_a_wrong_answer() {
    for_seeds(400, |seed| {
        let mut run = Workload::new(seed);
        run.allow_damage();
        for _ in 0..run.rng.random_range(1..4) {
            run.steps(300);
            harm(&mut run);
        }
        let steps = run.rng.random_range(20..200);
        run.steps(steps);
        // The journal's last batch cannot be told from a torn one, so let it be an empty one.
        for _ in 0..3 {
            run.rig.store.sync();
            run.rig.settle();
        }
        let mut disk = run.rig.disk.clone();
        disk.power_cut(seed);
        let Ok(store) = Store::open(&mut disk, &run.rig.config) else { return };
        let mut rig = Rig { store, disk, config: run.rig.config.clone() };
        let found = Model::of(&mut rig);
        if rig.store.was_damaged() {
            return;
        }
        for (group, log) in &mut run.model.logs {
            let tail = found.logs.get(group).into_iter().flat_map(|it| &it.tail);
            for (entry, found) in log.tail.iter_mut().zip(tail) {
                if let (Op::Write(blocks), true) = (&mut entry.op, found.has_lost_bytes()) {
                    blocks.data.clear();
                }
            }
        }
        assert_eq!(found.logs, run.model.logs, "seed {seed}");
        assert!(found.chunks.keys().eq(run.model.chunks.keys()), "seed {seed}");
        for &key in found.chunks.keys() {
            assert!([run.model.version(key), Position::UNSYNCED].contains(&found.version(key)));
            let mut pairs = found.sums(key, WINDOW).into_iter().zip(run.model.sums(key, WINDOW));
            assert!(pairs.all(|(got, sum)| got == sum || got == Checksum::DAMAGED), "seed {seed}");
        }
    });
}

#[test]
fn a_direct_patch_of_zeroes_has_not_landed_if_its_sector_is_unreadable() {
    let mut rig = Rig::tiny();
    rig.store.set_state(GROUP, CopyState::Incomplete);
    rig.store.set_version(KEY, Position::UNSYNCED).unwrap();
    let zeroes = ballast_store::device::aligned_zeroes(4096).freeze();
    rig.store
        .patch(KEY, ballast_wire::Blocks::checksummed(&SECRET, KEY, ONE.first, zeroes))
        .unwrap();
    let patch = watch(&mut rig, IoClass::Background, 0)[0];
    rig.disk.spoil_sector(patch);
    assert_eq!(sum(&mut rig.after_power_cut(0), ONE, Want::Sums), Checksum::DAMAGED);
}

#[test]
fn a_copy_that_was_verified_after_damage_to_the_image_stays_whole() {
    let config = Config { loose_checksums: 0, ..Config::for_disk(8 << 30) };
    let mut rig = Rig::format(8 << 30, config).with_group();
    // So many that a lap of the sweep takes many checkpoints.
    for index in 2..20_000 {
        rig.store.set_version(ChunkKey { index, ..KEY }, Position::UNSYNCED).unwrap();
    }
    let (neighbour, segment) = (ChunkKey { index: 1, ..KEY }, Span::segment(0));
    rig.write(neighbour, ONE, 1);
    rig.write(KEY, segment, 1);
    rig.checkpoint();
    // This checkpoint turns the page over, and its first frame says so.
    let newest = rig.write(KEY, ONE, 2);
    rig.store.checkpoint();
    let frame = watch(&mut rig, IoClass::Apply, 0)[3];
    // This one says which side the page's first extent has, and nothing of the others.
    rig.apply(neighbour, Op::Zero(Span::WHOLE));
    rig.checkpoint();
    rig.disk.flip_bit(frame + 60, 0);

    // What catch-up does: it verifies every block, and fetches those that are wrong.
    let mut rig = rig.after_power_cut(0);
    assert!(rig.store.was_damaged());
    let damaged = |rig: &mut Rig| {
        let sums = rig.read(KEY, segment, Want::Verified).sums;
        sums.iter().filter(|sum| **sum == Checksum::DAMAGED).count()
    };
    assert_eq!(damaged(&mut rig), 1);
    rig.store.patch(KEY, newest).unwrap();
    rig.store.set_state(GROUP, CopyState::Complete);
    rig.settle();
    assert_eq!(damaged(&mut rig), 0);

    // No further fault. The restart only empties the cache of checksums, as other reads would.
    let mut rig = rig.after_power_cut(0);
    rig.checkpoint();
    assert_eq!(damaged(&mut rig), 0, "blocks of a complete copy that the fold has destroyed");
}

#[test]
fn one_readable_sector_of_the_roots_is_enough() {
    let mut rig = Rig::on(SimDisk::with_sectors(DISK_SIZE, 512), Config::tiny());
    [0, 251 * 4096].into_iter().for_each(|root| rig.disk.spoil_sector(root));
    let opened = Store::open(&mut rig.disk, &rig.config);
    assert!(opened.is_ok(), "fourteen of sixteen copies are good: {:?}", opened.err());
}

#[test]
fn a_disk_whose_roots_cannot_be_read_does_not_pass_for_a_blank_one() {
    let mut rig = Rig::on(SimDisk::with_sectors(DISK_SIZE, 512), Config::tiny());
    for root in [0, 251 * 4096] {
        (0..8).for_each(|sector| rig.disk.spoil_sector(root + sector * 512));
    }
    assert!(matches!(Store::inspect(&mut rig.disk), Err(OpenError::Io(_))));
}

#[test]
fn a_disk_that_garbles_every_page_under_load_does_not_overflow_its_image() {
    let mut rig =
        Rig::format(5 << 30, Config { loose_checksums: 0, ..Config::tiny() }).with_group();
    let key = |index| ChunkKey { index, ..KEY };
    let spans = |step| (0..ballast_map::CHUNK_BLOCKS).step_by(step).map(Span::block);
    for index in 0..1000 {
        spans(ballast_map::SEGMENT_BLOCKS.into()).for_each(|it| _ = rig.write(key(index), it, 1));
    }
    rig.checkpoint();
    let mut rig = rig.after_power_cut(1);
    for index in 0..1000 {
        for first in (0..ballast_map::CHUNK_BLOCKS).step_by(32) {
            let span = Span { first: first + 1, count: 31 };
            rig.store
                .patch(key(index), ballast_wire::Blocks::filled(span, Checksum::ZEROED))
                .unwrap();
            while let Some(io) = rig.store.poll_io() {
                // Its label reads right, or no page would be given up.
                let is_label = matches!(io.op, IoOp::Read { offset: 0, .. });
                let (id, flips) = (io.id, if is_label { 0 } else { u8::MAX });
                rig.disk.submit(io);
                let garbled =
                    rig.disk.complete(id).unwrap().iter().map(|byte| byte ^ flips).collect();
                rig.store.handle_io(id, Ok(garbled));
            }
        }
    }
    assert!(!rig.store.is_faulty());
    let mut rig = rig.after_power_cut(2);
    assert_eq!(sum(&mut rig, ONE, Want::Data), Checksum::ZEROED);
}

#[test]
fn a_damaged_store_still_knows_what_was_committed_beyond_the_damage() {
    let mut rig = Rig::tiny();
    rig.store.sync();
    let batch = watch(&mut rig, IoClass::Journal, 0)[0];
    (1..4).for_each(|tag| drop(rig.write(KEY, ONE, tag)));
    (0..2).for_each(|bit| rig.disk.flip_bit(batch + 20, bit));
    let after = rig.after_power_cut(0).after_power_cut(0);
    let [before, after] = [&rig, &after].map(|it| it.store.log(GROUP).unwrap());
    assert_eq!((after.state, after.commit), (CopyState::Unfinished, before.commit));
}

#[test]
fn rot_in_a_tenants_bytes_in_the_journal_costs_no_other_block() {
    let mut rig = Rig::tiny();
    let first = rig.write(KEY, Span { first: 0, count: 2 }, 1);
    let later = rig.write(KEY, Span::block(7), 2);
    rig.store.sync();
    rig.settle();
    rig.disk.flip_bit(rig.disk.find(&first.slice(Span::block(0)).data)[0], 0);
    let mut after = rig.after_power_cut(0).after_power_cut(0);
    assert!(after.store.was_damaged());
    assert!(after.read(KEY, Span::block(0), Want::Data).is_damaged());
    assert_eq!(after.read(KEY, first.span(), Want::Sums).sums, first.sums);
    assert_eq!(after.read(KEY, Span::block(1), Want::Data), first.slice(Span::block(1)));
    assert_eq!(after.read(KEY, Span::block(7), Want::Data), later);
}

/// Whether a write is still there once `spoil` has been given the place of the batch before it.
fn is_replayed_past(spoil: impl Fn(&mut Rig, u64)) -> bool {
    let mut rig = Rig::tiny();
    rig.store.set_has_damage(GROUP, true);
    rig.store.sync();
    let batch = watch(&mut rig, IoClass::Journal, 0)[0];
    let later = rig.write(KEY, ONE, 1);
    spoil(&mut rig, batch);
    let mut after = rig.after_power_cut(0);
    assert!(after.store.was_damaged());
    after.store.commit(GROUP, after.store.log(GROUP).unwrap().last().sequence);
    after.read(KEY, ONE, Want::Data) == later
}

/// The header has 56 bytes, and these records have at least three.
#[test]
fn nor_does_any_one_bit_of_a_batchs_header_or_records() {
    for (byte, bit) in (0..59).flat_map(|byte| (0..8).map(move |bit| (byte, bit))) {
        assert!(
            is_replayed_past(|rig, batch| rig.disk.flip_bit(batch + byte, bit)),
            "{byte}.{bit}"
        );
    }
}

#[test]
#[should_panic = "known issue core1-1"]
fn nor_does_the_loss_of_their_whole_sector() {
    assert!(is_replayed_past(|rig, batch| rig.disk.spoil_sector(batch)), "known issue core1-1");
}
