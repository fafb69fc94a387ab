//! Blocks whose CRCs are equal, as all of the rig's are, never pass for each other.

use ballast_map::{ChunkKey, Span, VolumeId};
use ballast_store::device::IoClass;
use ballast_store::{OtherKey, Want};
use ballast_wire::{Checksum, ChecksumKey, CopyState, Op, Position};

use crate::damage::watch;
use crate::rig::{GROUP, KEY, Rig, SECRET, blocks};

const ONE: Span = Span { first: 5, count: 1 };

#[test]
fn a_write_that_the_disk_lost_shows_in_a_read_and_in_a_scrub() {
    let mut rig = Rig::tiny();
    rig.write(KEY, ONE, 1);
    rig.checkpoint();
    rig.write(KEY, ONE, 2);
    rig.store.checkpoint();
    watch(&mut rig, IoClass::Apply, 1);
    for want in [Want::Data, Want::Verified] {
        assert_eq!(rig.read(KEY, ONE, want).sums[..], [Checksum::DAMAGED]);
    }
}

#[test]
fn a_deleted_volumes_block_does_not_pass_for_a_patch_that_never_landed() {
    let (mut rig, deleted) = (Rig::tiny(), ChunkKey::new(VolumeId(9), 0));
    rig.write(deleted, ONE, 1);
    rig.checkpoint();
    rig.apply(deleted, Op::Zero(Span::WHOLE));
    rig.checkpoint();
    rig.checkpoint();
    rig.store.set_state(GROUP, CopyState::Incomplete);
    rig.store.set_version(KEY, Position::UNSYNCED).unwrap();
    rig.store.patch(KEY, blocks(KEY, ONE, 2)).unwrap();
    watch(&mut rig, IoClass::Background, 1);
    assert_eq!(rig.after_power_cut(0).read(KEY, ONE, Want::Sums).sums[..], [Checksum::DAMAGED]);
}

#[test]
fn what_the_journal_held_a_lap_ago_does_not_pass_for_a_torn_write() {
    let mut rig = Rig::tiny();
    for tag in 0..1500 {
        rig.write(KEY, Span { first: 0, count: 8 }, tag);
    }
    for seed in 0..100 {
        let entry = rig.next_entry(GROUP, KEY, Op::Write(blocks(KEY, ONE, 2000 + seed)));
        rig.store.append(GROUP, entry.clone()).unwrap();
        rig.submit();
        let found = rig.after_power_cut(seed);
        let last = found.store.log(GROUP).unwrap().tail.back();
        assert!(last.is_none_or(|it| it.position < entry.position || *it == entry), "seed {seed}");
        rig.store.commit(GROUP, entry.position.sequence);
        rig.settle();
    }
}

#[test]
fn a_disk_keeps_its_key_and_takes_no_other() {
    let mut rig = Rig::tiny();
    for _ in 0..2 {
        let mut disk = rig.disk.clone();
        let mut store = ballast_store::Store::open(&mut disk, &rig.config).unwrap();
        assert_eq!(store.adopt_checksum_key(ChecksumKey::derive(b"another")), Err(OtherKey));
        assert_eq!(store.checksum_key(), &*SECRET);
        rig.checkpoint();
    }
}
