//! A disk with every slot allocated.

use std::path::PathBuf;

use ballast_map::Epoch;
use ballast_wire::Position;

use crate::disk::Disk;
use crate::driver::{Driver, key};
use crate::load::{Load, Memory, Shape, recover};

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    disk_gb: u64,
    #[command(flatten)]
    memory: Memory,
    #[command(flatten)]
    shape: Shape,
}

pub fn run(options: &Options) {
    let size = options.disk_gb * 1_000_000_000;
    let mut disk = Disk::new(&options.dir, size);
    let mut driver = Driver::format(&mut disk, options.memory.config(size));
    let chunks = driver.store.capacity_segments();
    for chunk in 0..chunks {
        let version = Position { interval: Epoch(1000), sequence: 1 << 30 };
        driver.store.set_version(key(chunk), version).expect("it has a slot");
        if chunk % 100 == 0 {
            settle(&mut driver, &mut disk);
        }
    }
    driver.store.checkpoint();
    settle(&mut driver, &mut disk);
    println!("{chunks} chunks; {}", peak_memory());

    Load::new(&mut driver, &mut disk, chunks, options.shape).measure();
    println!("under load: {}", peak_memory());
    recover(&mut driver, &mut disk);
    assert_eq!(driver.store.free_segments(), 0);
}

fn settle(driver: &mut Driver, disk: &mut Disk) {
    while let Some(io) = driver.store.poll_io() {
        disk.submit(0, io);
        let (id, bytes) = disk.complete();
        driver.store.handle_io(id, Ok(bytes));
    }
}

fn peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    format!("peak memory {}", peak.unwrap_or("unknown").trim())
}
