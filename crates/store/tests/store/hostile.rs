//! Metadata that is wrong but correctly checksummed gets past the CRCs to the parsers behind them.

use ballast_map::Span;
use ballast_store::device::Device;
use ballast_store::{Store, Want};
use crc_fast::{CrcAlgorithm, checksum};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::power_cuts::for_seeds;
use crate::rig::{Rig, SECRET};
use crate::workload::Workload;

const HEADER_LEN: usize = 56;

fn crc(bytes: &[u8]) -> [u8; 8] {
    checksum(CrcAlgorithm::Crc64Nvme, bytes).to_le_bytes()
}

fn mutate(bytes: &mut [u8], rng: &mut StdRng) {
    let at = rng.random_range(0..bytes.len());
    match rng.random_range(0..4) {
        0 => bytes[at] = rng.random(),
        1 => bytes[at] = rng.random_range(0..16),
        2 => bytes[at] ^= 1 << rng.random_range(0..8),
        // A huge number, in either encoding.
        _ => bytes[at..].iter_mut().take(rng.random_range(1..10)).for_each(|byte| *byte = 0xff),
    }
}

fn forge_root(block: &mut [u8], rng: &mut StdRng) {
    mutate(&mut block[12..60], rng);
    let stored_crc = crc(&block[..504]);
    block[504..512].copy_from_slice(&stored_crc);
    (1..8).for_each(|sector| block.copy_within(..512, sector * 512));
}

fn forge_frame(block: &mut [u8], rng: &mut StdRng) {
    let len = u32::from_le_bytes(block[32..36].try_into().unwrap()) as usize;
    let items = HEADER_LEN..(HEADER_LEN + len).min(block.len());
    let target = if rng.random_bool(0.1) { 8..40 } else { items.clone() };
    mutate(&mut block[target], rng);
    let stored_crc = crc(&block[items]);
    block[40..48].copy_from_slice(&stored_crc);
    let stored_crc = crc(&block[..48]);
    block[48..56].copy_from_slice(&stored_crc);
}

#[test]
fn forged_metadata_never_panics() {
    for_seeds(40, |seed| {
        let mut run = Workload::new(seed);
        run.steps(400);
        let blocks = run.rig.disk.written().into_iter();
        let blocks = blocks.map(|offset| (offset, run.rig.disk.read(offset, 4096).unwrap()));
        let (roots, rest): (Vec<_>, Vec<_>) = blocks.partition(|(_, b)| b.starts_with(b"BALLAST"));
        let frames: Vec<_> = rest.into_iter().filter(|(_, b)| b[48..56] == crc(&b[..48])).collect();
        for _ in 0..100 {
            let mut disk = run.rig.disk.clone();
            disk.kill(|_| false);
            let is_root = run.rng.random_bool(0.2);
            let targets = if is_root { &roots } else { &frames };
            let (offset, block) = targets.choose(&mut run.rng).unwrap();
            let mut block = block.to_vec();
            (if is_root { forge_root } else { forge_frame })(&mut block, &mut run.rng);
            disk.write(*offset, &block).unwrap();
            if let Ok(store) = Store::open(&mut disk, &run.rig.config) {
                exercise(Rig { store, disk, config: run.rig.config.clone() });
            }
        }
    });
}

fn exercise(mut rig: Rig) {
    for group in rig.store.groups().take(8).collect::<Vec<_>>() {
        rig.store.commit(group, u64::MAX);
        for (key, _) in rig.store.chunks(group, None).collect::<Vec<_>>() {
            assert!(rig.read(key, Span { first: 508, count: 8 }, Want::Data).verify(&SECRET, key));
        }
    }
    rig.store.scrub_metadata();
    rig.settle();
}
