//! What the store asks of its disk, and when.

use std::collections::BTreeMap;

use ballast_cast::Cast;
use ballast_map::{CHUNK_SIZE, ChunkKey, GroupId, Span};
use ballast_store::device::{IoClass, IoOp};
use ballast_store::testing::SimDisk;
use ballast_store::{Config, Want};
use ballast_wire::{Checksum, CopyState, Op, Position, Requests};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::rig::{GROUP, KEY, Rig, blocks};

fn roomy() -> Rig {
    Rig::format(1 << 30, Config::for_disk(1 << 30)).with_group()
}

#[test]
fn a_batch_of_writes_waits_for_one_durable_write() {
    let mut rig = roomy();
    let tickets = [1, 7, 600].map(|at| rig.apply(KEY, Op::Write(blocks(KEY, Span::block(at), 1))));
    let io = rig.store.poll_io().unwrap();
    assert!(io.class == IoClass::Journal && matches!(io.op, IoOp::Write { durable: true, .. }));
    assert!(rig.store.poll_io().is_none() && rig.store.durable() < tickets[0]);
    rig.store.handle_io(io.id, Ok(Default::default()));
    assert!(rig.store.durable() >= tickets[2] && rig.store.poll_io().is_none());
}

#[test]
fn a_commit_or_an_idle_checkpoint_writes_nothing() {
    let mut rig = roomy();
    let entry = rig.next_entry(GROUP, KEY, Op::Write(blocks(KEY, Span::block(0), 1)));
    rig.store.append(GROUP, entry).unwrap();
    rig.checkpoint();
    rig.store.checkpoint();
    rig.store.commit(GROUP, 1);
    assert!(rig.store.poll_io().is_none());
}

#[test]
fn a_hot_block_goes_to_its_extent_once() {
    let mut rig = roomy();
    (0..100).for_each(|tag| drop(rig.write(KEY, Span::block(0), tag)));
    let before = rig.store.stats().writes;
    rig.store.checkpoint();
    rig.submit();
    rig.checkpoint();
    // The voucher, the block, the image, the logs and two roots.
    assert_eq!(rig.store.stats().writes - before, 6);
}

#[test]
fn a_rebuilt_chunk_is_written_once() {
    let mut rig = roomy();
    rig.store.set_state(GROUP, CopyState::Incomplete);
    rig.store.set_version(KEY, Position::UNSYNCED).unwrap();
    let whole = blocks(KEY, Span::WHOLE, 1);
    rig.store.patch(KEY, whole.clone()).unwrap();
    assert!(rig.store.backlog() >= CHUNK_SIZE.exact::<usize>() && rig.store.is_patching(GROUP));
    rig.store.set_version(KEY, Position { sequence: 1, ..Position::ZERO }).unwrap();
    rig.store.set_state(GROUP, CopyState::Complete);
    rig.checkpoint();
    assert!(rig.store.stats().bytes_written < CHUNK_SIZE * 21 / 20);
    assert_eq!(rig.after_power_cut(0).read(KEY, Span::WHOLE, Want::Data), whole);
}

#[test]
fn its_checksum_pages_go_in_a_few_writes() {
    let disk = SimDisk::with_sectors(1 << 30, 512);
    let mut rig = Rig::on(disk, Config::for_disk(1 << 30)).with_group();
    rig.store.set_state(GROUP, CopyState::Incomplete);
    rig.store.set_version(KEY, Position::UNSYNCED).unwrap();
    let (before, whole) = (rig.store.stats().writes, blocks(KEY, Span::WHOLE, 1));
    rig.store.patch(KEY, whole.clone()).unwrap();
    rig.checkpoint();
    // Sixteen are of its data, and a write for each page and each twin would be 32 more.
    let writes = rig.store.stats().writes - before;
    assert!(writes < 40, "{writes} writes");
    assert_eq!(rig.after_power_cut(0).read(KEY, Span::WHOLE, Want::Data), whole);
}

/// Tenants would wait behind all that it gave the disk, though the journal has room.
#[test]
fn a_rebuild_does_not_hurry_a_checkpoint_that_is_behind() {
    let mut rig = roomy();
    (0..200).for_each(|at| drop(rig.write(KEY, Span::block(5 * at), 1)));
    rig.store.set_state(GROUP, CopyState::Incomplete);
    let mut unanswered = 0;
    for index in 1..=2 {
        let key = ChunkKey { index, ..KEY };
        rig.store.set_version(key, Position::UNSYNCED).unwrap();
        for segment in 0..16 {
            rig.store.patch(key, blocks(key, Span::segment(segment), 1)).unwrap();
            while let Some(io) = rig.store.poll_io() {
                if io.class == IoClass::Apply {
                    unanswered += 1;
                } else {
                    let id = io.id;
                    rig.disk.submit(io);
                    rig.complete(id);
                }
            }
        }
    }
    assert!(
        (1..32).contains(&unanswered),
        "the checkpoint has {unanswered} operations at the disk"
    );
}

/// The most of a checkpoint's writes that are at the disk at once, and its greatest arrears, while
/// tenants write 4,000 blocks and repair patches so many for each. Each of those writes takes as long
/// as tenants do over four blocks.
fn checkpoints_beside_repair(patched: u16) -> (usize, f64) {
    let mut rig = roomy();
    rig.store.set_state(GROUP, CopyState::Incomplete);
    let (mut slow, mut deepest, mut arrears) = (Vec::new(), 0, 0.0_f64);
    for round in 0..1000_u16 {
        for write in 4 * round..4 * round + 4 {
            let (key, span) = (ChunkKey { index: 1000, ..KEY }, Span::block(write * 5 % 1024));
            rig.apply(key, Op::Write(blocks(key, span, 1)));
        }
        if patched > 0 {
            let (count, rounds) = (4 * patched, 256 / patched);
            let key = ChunkKey { index: (round / rounds).into(), ..KEY };
            let span = Span { first: round % rounds * count, count };
            rig.store.set_version(key, Position::UNSYNCED).unwrap();
            rig.store.patch(key, blocks(key, span, 1)).unwrap();
        }
        std::mem::take(&mut slow).into_iter().for_each(|id| rig.complete(id));
        while let Some(io) = rig.store.poll_io() {
            let (id, class) = (io.id, io.class);
            rig.disk.submit(io);
            if class == IoClass::Apply { slow.push(id) } else { rig.complete(id) }
        }
        (deepest, arrears) = (deepest.max(slow.len()), arrears.max(rig.store.arrears()));
    }
    (deepest, arrears)
}

#[test]
fn a_rebuild_neither_puts_checkpoints_off_nor_makes_them_press_the_disk() {
    let (usual_depth, _) = checkpoints_beside_repair(0);
    for patched in [1, 4] {
        let (depth, arrears) = checkpoints_beside_repair(patched);
        assert!(arrears < 0.1, "checkpoints are {arrears:.2} generations behind");
        assert!(depth <= 3 * usual_depth, "they keep {depth} writes there, against {usual_depth}");
    }
}

/// A node that lags applies every entry before it has written it.
#[test]
fn a_large_write_leaves_memory_once_it_is_written_however_early_it_was_applied() {
    let mut rig = roomy();
    let written = rig.write(KEY, Span::segment(0), 1);
    assert!(written.data.is_unique() && rig.store.stats().checkpoints == 0);
    assert_eq!(rig.read(KEY, Span::segment(0), Want::Data), written);
}

#[test]
fn a_large_write_is_written_once() {
    let mut rig = roomy();
    let segment = |at: u16| Span { first: at % 16 * 64, count: 64 };
    let written: Vec<_> = (0..128)
        .map(|at| {
            let blocks = blocks(KEY, segment(at), at.into());
            rig.store.append(GROUP, rig.next_entry(GROUP, KEY, Op::Write(blocks.clone()))).unwrap();
            rig.settle();
            rig.store.commit(GROUP, u64::MAX);
            blocks.data
        })
        .collect();
    rig.checkpoint();
    assert!(rig.store.stats().bytes_written < 8 * CHUNK_SIZE * 21 / 20);
    assert_eq!(
        rig.after_power_cut(0).read(KEY, Span::WHOLE, Want::Data).data,
        written[112..].concat()
    );
}

#[test]
fn a_stalled_tail_outlives_many_laps_of_the_journal() {
    let mut rig = Rig::tiny();
    rig.store.split(1);
    let keys = || (0..).map(|index| ChunkKey { index, ..KEY });
    let [busy, stalled] = [0, 1].map(|id| keys().find(|key| key.group(1) == GroupId(id)).unwrap());
    rig.store.reset(GroupId(1), CopyState::Complete, Position::ZERO, Requests::default());
    let entries = [0, 1].map(|first| {
        let write = Op::Write(blocks(stalled, Span { first, count: 64 }, 1));
        let entry = rig.next_entry(GroupId(1), stalled, write);
        rig.store.append(GroupId(1), entry.clone()).unwrap();
        entry
    });
    (0..500).for_each(|tag| drop(rig.write(busy, Span::block(tag), tag.into())));
    assert!(rig.store.stats().checkpoints > 20);
    assert_eq!(rig.after_power_cut(0).store.log(GroupId(1)).unwrap().tail, entries);
}

#[test]
fn tails_at_their_limit_fit_every_checkpoint() {
    let mut rig = Rig::format(256 << 20, Config::for_disk(256 << 20)).with_group();
    while rig.store.tail_bytes() < rig.store.tail_limit() {
        let write = Op::Write(blocks(KEY, Span { first: 1, count: 64 }, 1));
        rig.store.append(GROUP, rig.next_entry(GROUP, KEY, write)).unwrap();
        rig.checkpoint();
    }
    assert!(!rig.store.is_faulty());
    assert_eq!(rig.after_power_cut(0).store.log(GROUP), rig.store.log(GROUP));
}

#[test]
fn a_large_group_is_removed_in_steps_and_is_incomplete_meanwhile() {
    let mut rig = roomy();
    (0..5).for_each(|index| drop(rig.write(ChunkKey { index, ..KEY }, Span::block(0), 1)));
    assert!(!rig.store.remove_gradually(GROUP, 3));
    assert_eq!(rig.store.log(GROUP).unwrap().state, CopyState::Unfinished);
    assert!(rig.store.remove_gradually(GROUP, 3) && rig.store.log(GROUP).is_none());
    assert_eq!(rig.store.free_segments(), rig.store.capacity_segments());
}

#[test]
fn a_freed_extent_is_free_at_once_and_shows_nothing_of_its_last_tenant() {
    let mut rig = Rig::tiny();
    let key = |index| ChunkKey { index, ..KEY };
    let capacity = rig.store.capacity_segments();
    (0..capacity).for_each(|index| drop(rig.write(key(index), Span { first: 0, count: 40 }, 1)));
    rig.checkpoint();
    assert!(rig.store.set_version(key(capacity), Position::UNSYNCED).is_err());

    rig.apply(KEY, Op::Zero(Span::WHOLE));
    assert_eq!(rig.store.free_segments(), 1);
    rig.write(key(capacity), Span::block(1000), 2);
    for _ in 0..2 {
        let found = rig.read(key(capacity), Span { first: 0, count: 40 }, Want::Data);
        assert!(found.sums.iter().all(|sum| *sum == Checksum::HOLE) && found.data.is_empty());
        rig.checkpoint();
    }
}

#[test]
fn a_lone_write_is_journalled_with_one_sector_more() {
    let mut rig =
        Rig::on(SimDisk::with_sectors(1 << 30, 512), Config::for_disk(1 << 30)).with_group();
    rig.apply(KEY, Op::Write(blocks(KEY, Span::block(0), 1)));
    assert_eq!(rig.store.poll_io().unwrap().op.bytes(), 4096 + 512);
}

#[test]
fn no_checkpoint_writes_the_whole_of_a_large_index_and_any_may_be_the_last() {
    let config = Config { journal_bytes: 1 << 20, ..Config::for_disk(64 << 30) };
    let mut rig = Rig::format(64 << 30, config).with_group();
    let (mut rng, mut versions) = (StdRng::seed_from_u64(1), BTreeMap::new());
    for sequence in 1..1200 {
        let (before, count) =
            (rig.store.stats().bytes_written, if sequence < 300 { 200 } else { 20 });
        // Some of the changes come while the checkpoint is being written.
        rig.store.checkpoint();
        for _ in 0..count {
            let key = ChunkKey { index: rng.random_range(0..100_000) * 99, ..KEY };
            let known = versions.range(key..).next().map_or(key, |(key, _)| *key);
            if rng.random_bool(0.1) {
                rig.store.set_version(known, Position::ZERO).unwrap();
                versions.remove(&known);
            } else {
                let version = Position { sequence, ..Position::ZERO };
                rig.store.set_version(key, version).unwrap();
                versions.insert(key, version);
            }
            rig.submit();
        }
        if sequence % 250 == 0 {
            rig.store.split(rig.store.group_bits() + 1);
        }
        rig.settle();
        assert!(rig.store.stats().bytes_written - before < 80 << 10);
        if sequence % 37 == 0 {
            rig = rig.after_power_cut(sequence);
            let groups = rig.store.groups().flat_map(|group| rig.store.chunks(group, None));
            assert!(!rig.store.was_damaged() && groups.collect::<BTreeMap<_, _>>() == versions);
        }
    }
    assert!(versions.len() > 30_000);
}
