//! A disk that a store has used, and that someone has then edited and given new checksums.

use std::sync::LazyLock;

use ballast_cast::Cast;
use ballast_map::{
    BLOCK_SIZE, ChunkKey, ClusterId, DiskId, Epoch, GroupId, NodeId, Span, VolumeId,
};
use ballast_store::device::{Device, aligned_zeroes};
use ballast_store::testing::{SimDisk, rechecksum};
use ballast_store::{Config, Label, OpenError, ReadId, Store, Want};
use ballast_wire::{Blocks, CopyState, Entry, Op, Position, Requests};

use crate::choices::Choices;

const GROUP: GroupId = GroupId(0);
const FILLER: u8 = 0xa5;
/// Far more than opening, reading and checkpointing so small a store can need.
const MAX_OPERATIONS: usize = 100_000;

/// It has an image, checksum pages, and a journal with commits and a tail.
static USED_DISK: LazyLock<SimDisk> = LazyLock::new(|| {
    let (mut disk, config) = (SimDisk::new(48 << 20), Config::tiny());
    let label = Label { cluster: ClusterId(1), node: NodeId(2), disk: DiskId(3) };
    Store::format(&mut disk, label, &config).unwrap();
    let mut store = Store::open(&mut disk, &config).unwrap();
    store.reset(GROUP, CopyState::Complete, Position::ZERO, Requests::default());
    for sequence in 1..=24 {
        let key = ChunkKey::new(VolumeId(1), sequence.wrapped::<u32>() % 3);
        let mut data = aligned_zeroes(4 * BLOCK_SIZE);
        data.fill(FILLER);
        let blocks = Blocks::checksummed(
            store.checksum_key(),
            key,
            sequence.wrapped::<u16>() * 40,
            data.freeze(),
        );
        let op = if sequence % 5 == 0 {
            Op::Zero(Span { first: 41, count: 90 })
        } else {
            Op::Write(blocks)
        };
        let position = Position { interval: Epoch(1), sequence };
        store
            .append(GROUP, Entry { position, request: None, key, previous: store.version(key), op })
            .unwrap();
        store.commit(GROUP, sequence.saturating_sub(2));
        if sequence == 18 {
            store.checkpoint();
        }
        store.sync();
        settle(&mut store, &mut disk);
    }
    store.set_version(ChunkKey::new(VolumeId(2), 0), Position::UNSYNCED).unwrap();
    store.split(1);
    settle(&mut store, &mut disk);
    disk
});

/// The offsets of the blocks that hold anything but a guest's data.
static METADATA: LazyLock<Vec<u64>> = LazyLock::new(|| {
    let data = USED_DISK.find(&[FILLER; BLOCK_SIZE]);
    USED_DISK.written().into_iter().filter(|offset| !data.contains(offset)).collect()
});

/// Edits a disk as `input` dictates, and opens it. Panics if the store does.
pub fn run(input: &[u8]) {
    let (choices, mut disk) = (&mut Choices(input), USED_DISK.clone());
    let mut is_forged = false;
    for _ in 0..=choices.below(3) {
        is_forged |= spoil_a_block(choices, &mut disk);
    }
    let _ = Store::inspect(&mut disk);
    let Ok(mut store) = Store::open(&mut disk, &Config::tiny()) else { return };
    let groups: Vec<_> = store.groups().take(8).collect();
    for &group in &groups {
        store.commit(group, store.log(group).unwrap().last().sequence);
    }
    store.checkpoint();
    store.scrub_metadata();
    settle(&mut store, &mut disk);
    for key in (0..3).map(|index| ChunkKey::new(VolumeId(1), index)) {
        store.read(
            ReadId(0),
            key,
            Span { first: 40 * choices.below(24).exact::<u16>(), count: 64 },
            Want::Data,
        );
        settle(&mut store, &mut disk);
        let (_, blocks) = store.poll_read().expect("a read ends");
        assert!(blocks.verify(store.checksum_key(), key), "what is served matches its checksums");
    }
    match Store::open(&mut disk, &Config::tiny()) {
        // A forged counter may stand just short of the most that a root can hold, and then pass it.
        Err(OpenError::RootDamaged) if is_forged && has_run_out(&mut disk) => {}
        reopened => _ = reopened.expect("a store that opened once opens again"),
    }
}

/// Whether the root holds a number just past 2^62, which is where every counter ends.
fn has_run_out(disk: &mut SimDisk) -> bool {
    const VARINT_END: [u8; 5] = [0x80, 0x80, 0x80, 0x80, 0x40];
    let root = disk.read(METADATA[0], BLOCK_SIZE).unwrap();
    root.windows(VARINT_END.len()).any(|bytes| bytes == VARINT_END)
}

/// Returns whether the block's checksums were made to match.
fn spoil_a_block(choices: &mut Choices, disk: &mut SimDisk) -> bool {
    let offset = METADATA[choices.below(METADATA.len())];
    let old = disk.read(offset, BLOCK_SIZE).unwrap();
    let mut new = aligned_zeroes(BLOCK_SIZE);
    new.copy_from_slice(&old);
    let is_checksummed =
        !choices.rarely() && rechecksum(&mut new, |contents| choices.spoil(contents));
    if !is_checksummed {
        new[choices.below(BLOCK_SIZE)] ^= choices.byte();
    }
    disk.write(offset, &new).unwrap();
    is_checksummed
}

fn settle(store: &mut Store, disk: &mut SimDisk) {
    for _ in 0..MAX_OPERATIONS {
        let Some(io) = store.poll_io() else { return };
        let id = io.id;
        disk.submit(io);
        store.handle_io(id, disk.complete(id));
    }
    panic!("the store never settles");
}
