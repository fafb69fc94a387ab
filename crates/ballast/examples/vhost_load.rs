//! Closed-loop 4 KiB random I/O over vhost-user-blk, through libblkio, with every read checked.
//! It destroys what the volume holds. `scripts/compare-transports` runs it.

#[path = "../tests/guests/blkio.rs"]
mod blkio;

use std::time::{Duration, Instant};

use anyhow::ensure;
use ballast_cast::Cast;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::blkio::{Disk, Queue};

const BLOCK: usize = 4096;
const PREFILL_DEPTH: usize = 64;

#[derive(Parser)]
struct Options {
    socket: String,
    #[arg(long)]
    depth: usize,
    /// The percentage of requests that are writes
    #[arg(long)]
    writes: u32,
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// Each place in the buffer has its own share of the blocks, so no two requests overlap.
struct Load<'a> {
    queue: &'a mut Queue,
    random: SmallRng,
    /// What each block's bytes were last drawn from.
    seeds: Vec<u64>,
    /// For each place: the block, whether it is being read, and since when.
    under_way: Vec<(usize, bool, Instant)>,
}

fn fill(seed: u64, block: &mut [u8]) {
    SmallRng::seed_from_u64(seed).fill_bytes(block);
}

impl Load<'_> {
    fn start(&mut self, place: usize, block: usize, is_read: bool) {
        let (offset, at) = ((block * BLOCK) as u64, place * BLOCK);
        if is_read {
            self.queue.read(offset, at, BLOCK);
        } else {
            self.seeds[block] = self.random.random();
            fill(self.seeds[block], &mut self.queue.buffer()[at..at + BLOCK]);
            self.queue.write(offset, at, BLOCK);
        }
        self.under_way[place] = (block, is_read, Instant::now());
    }

    /// Keeps `depth` requests in flight while `next` gives any, and returns their latencies.
    fn run(
        &mut self,
        depth: usize,
        mut next: impl FnMut(usize) -> Option<(usize, bool)>,
    ) -> anyhow::Result<Vec<Duration>> {
        let (mut latencies, mut free, mut busy) = (Vec::new(), Vec::from_iter(0..depth), 0);
        let mut expected = [0; BLOCK];
        loop {
            for place in free.drain(..) {
                if let Some((block, is_read)) = next(place) {
                    self.start(place, block, is_read);
                    busy += 1;
                }
            }
            if busy == 0 {
                return Ok(latencies);
            }
            for (at, succeeded) in self.queue.wait() {
                let (block, is_read, began) = self.under_way[at / BLOCK];
                latencies.push(began.elapsed());
                ensure!(succeeded, "an I/O error at block {block}");
                if is_read {
                    fill(self.seeds[block], &mut expected);
                    ensure!(
                        self.queue.buffer()[at..at + BLOCK] == expected,
                        "block {block} is wrong"
                    );
                }
                free.push(at / BLOCK);
                busy -= 1;
            }
        }
    }
}

fn main() -> anyhow::Result<()> {
    let Options { socket, depth, writes, duration } = Options::parse();
    let places = depth.max(PREFILL_DEPTH);
    let mut disk = Disk::open(&socket, 1, places * BLOCK)?;
    let blocks = disk.driver.get_u64("capacity")?.exact::<usize>() / BLOCK;
    let mut load = Load {
        queue: &mut disk.queues[0],
        random: SmallRng::from_os_rng(),
        seeds: vec![0; blocks],
        under_way: vec![(0, false, Instant::now()); places],
    };
    let mut unwritten = 0..blocks;
    load.run(PREFILL_DEPTH, |_| unwritten.next().map(|block| (block, false)))?;

    let (mut random, began) = (SmallRng::from_os_rng(), Instant::now());
    let mut latencies = load.run(depth, |place| {
        let block = random.random_range(0..blocks / depth) * depth + place;
        (began.elapsed() < duration).then(|| (block, !random.random_ratio(writes, 100)))
    })?;
    let achieved = latencies.len() as f64 / began.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let percentile = |at: usize| latencies[latencies.len() * at / 100].as_secs_f64() * 1e3;
    let all = serde_json::json!({ "p50_ms": percentile(50), "p99_ms": percentile(99) });
    println!("{}", serde_json::json!({ "achieved": achieved, "all": all }));
    Ok(())
}
