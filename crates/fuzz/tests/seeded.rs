//! A short, repeatable form of the fuzzing, under an allocator that refuses to be led on.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::path::Path;

use ballast_cast::Cast;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Twice the largest request or frame.
const MAX_AT_ONCE: usize = 128 << 20;

struct Thrifty;

#[global_allocator]
static ALLOCATOR: Thrifty = Thrifty;

// SAFETY: it is the system's allocator, except that it may fail, which an allocator is allowed to.
unsafe impl GlobalAlloc for Thrifty {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_AT_ONCE {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Runs the inputs kept in `tests/found/NAME`, and then `seeds` random ones of up to `longest` bytes.
fn try_inputs(name: &str, run: fn(&[u8]), seeds: u64, longest: usize) {
    let found = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/found").join(name);
    let found = fs::read_dir(found)
        .into_iter()
        .flatten()
        .map(|entry| fs::read(entry.unwrap().path()).unwrap());
    let random = (0..seeds).map(|seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        // Small bytes make small numbers and known variants, and so go further.
        let top = [3, 16, 255, 255][seed.exact::<usize>() % 4];
        let byte = |random: &mut StdRng| {
            if random.random_bool(0.8) { random.random_range(0..=top) } else { random.random() }
        };
        (0..random.random_range(0..=longest)).map(|_| byte(random)).collect()
    });
    for input in found.chain(random) {
        let passed = std::panic::catch_unwind(|| run(&input)).is_ok();
        assert!(
            passed,
            "the input was {}",
            input.iter().map(|byte| format!("{byte:02x}")).collect::<String>()
        );
    }
}

#[test]
fn nbd() {
    try_inputs("nbd", ballast_fuzz::nbd::run, 20_000, 200);
}

#[test]
fn nvme() {
    try_inputs("nvme", ballast_fuzz::nvme::run, 20_000, 300);
}

#[test]
fn wire() {
    try_inputs("wire", ballast_fuzz::wire::run, 100_000, 80);
}

#[test]
fn disk() {
    try_inputs("disk", ballast_fuzz::disk::run, 1_000, 40);
}

#[test]
fn vhost() {
    try_inputs("vhost", ballast_fuzz::vhost::run, 5_000, 400);
}

#[test]
fn cluster() {
    try_inputs("cluster", ballast_fuzz::cluster::run, 200, 2000);
}

#[test]
fn monitor() {
    try_inputs("monitor", ballast_fuzz::monitor::run, 2_000, 60);
}
