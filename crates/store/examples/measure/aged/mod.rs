//! A large store, 80% full and aged, under uniform writes of 4 KiB and then a crash.
//!
//! Aged means that every segment's checksums are in a page on the disk. The disk's time is simulated,
//! and the processor time that the store really takes is added to it.

mod disk;

use std::collections::VecDeque;
use std::path::PathBuf;

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, SEGMENT_BLOCKS, Span};
use ballast_store::Config;
use ballast_wire::buffer::{Buffer, set_pool_limit};
use ballast_wire::{Blocks, ChecksumKey, Op};
use hdrhistogram::Histogram;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::time::{ClockId, clock_gettime};

use self::disk::{BYTES_PER_NANO, Disk, PARTS, Traffic};
use crate::driver::{Driver, key};

/// Beyond this, writes wait outside the store, as they would in a node. The wait is counted.
const MAX_OUTSTANDING: usize = 4096;

#[derive(clap::Args)]
pub struct Options {
    /// Where up to 2 GiB of the disk's metadata is kept.
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    #[arg(long, default_value_t = 10_000)]
    disk_gb: u64,
    #[arg(long, default_value_t = 512)]
    sector_size: usize,
    /// How many of each chunk's sixteen segments are stored. Fewer means more chunks.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=16))]
    segments: u16,
    /// Poisson arrivals a second. The first rate only warms the store up.
    #[arg(long, value_delimiter = ',', default_value = "40000,4000,40000")]
    rates: Vec<f64>,
    /// At each rate.
    #[arg(long, default_value_t = 1_500_000)]
    writes: u64,
}

struct Bench<'a> {
    options: &'a Options,
    disk: Disk,
    driver: Driver,
    chunks: u32,
    rng: StdRng,
    now: u64,
}

pub fn run(options: &Options) {
    let size = options.disk_gb * 1_000_000_000;
    let config = Config::for_disk(size);
    let mut disk = Disk::new(&options.dir, size, options.sector_size, &config);
    // Payloads come from a pool, as in a node.
    set_pool_limit(config.journal_bytes.exact::<usize>());
    let own_memory = peak_mib();
    let driver = Driver::format(&mut disk, Config { loose_checksums: 0, ..config.clone() });
    let chunks = driver.store.capacity_segments() / 5 * 4 / u32::from(options.segments);
    let mut bench = Bench { options, disk, driver, chunks, rng: StdRng::seed_from_u64(1), now: 0 };
    bench.age();
    println!("{chunks} chunks, {} segments", bench.driver.store.used_segments());
    bench = bench.crash(&config);
    for (at, &rate) in options.rates.iter().enumerate() {
        bench.disk.traffic = Traffic::default();
        let (times, cpu_nanos) = bench.load(rate);
        if at > 0 {
            bench.report(rate, &times, cpu_nanos);
        }
    }
    bench.crash(&config);
    println!("peak memory: {} MiB", peak_mib() - own_memory);
}

impl Bench<'_> {
    fn age(&mut self) {
        for chunk in 0..self.chunks {
            for segment in 0..self.options.segments {
                self.driver.append(chunk, Op::Mask(Span::block(segment * SEGMENT_BLOCKS)));
            }
            if self.driver.outstanding() >= 128 {
                self.settle();
            }
        }
        self.settle();
        self.driver.store.checkpoint();
        self.settle();
    }

    fn settle(&mut self) {
        while let Some(io) = self.driver.store.poll_io() {
            self.driver.store.handle_io(io.id, Ok(self.disk.perform(io.op)));
        }
        while self.driver.poll_write() {}
    }

    fn crash(mut self, config: &Config) -> Self {
        drop(self.driver);
        self.disk.crash();
        self.disk.traffic = Traffic::default();
        let start = cpu_nanos();
        self.driver = Driver::open(&mut self.disk, config.clone());
        let (cpu, bytes) = (cpu_nanos() - start, self.disk.traffic.bytes_read);
        let [cpu, disk] = [cpu, bytes / BYTES_PER_NANO].map(|nanos| nanos as f64 / 1e9);
        println!(
            "serving after a crash in {:.1} s: {cpu:.1} of CPU, {disk:.1} to read {} MiB",
            cpu + disk,
            bytes >> 20
        );
        self
    }

    /// Returns how long each write took from its arrival, and the store's processor time.
    fn load(&mut self, rate: f64) -> (Histogram<u64>, u64) {
        let mut times = Histogram::new(3).expect("three digits are allowed");
        let (mut arrivals, mut next_arrival, mut busy) = (VecDeque::new(), self.now, 0);
        let mut left = self.options.writes;
        while left > 0 || !arrivals.is_empty() {
            let has_room =
                |left, arrivals: &VecDeque<_>| left > 0 && arrivals.len() < MAX_OUTSTANDING;
            let arrival = has_room(left, &arrivals).then_some(next_arrival);
            let next = arrival.into_iter().chain(self.disk.next_completion()).min();
            self.now = self.now.max(next.expect("something is in flight"));
            let done: Vec<_> = std::iter::from_fn(|| self.disk.poll_completion(self.now)).collect();
            let mut writes = Vec::new();
            while next_arrival <= self.now && has_room(left, &arrivals) {
                arrivals.push_back(next_arrival);
                writes.push(self.draw());
                next_arrival += (-self.rng.random::<f64>().ln() * 1e9 / rate).clamped::<u64>();
                left -= 1;
            }

            let start = cpu_nanos();
            done.into_iter().for_each(|(id, bytes)| self.driver.store.handle_io(id, Ok(bytes)));
            let finished = std::iter::from_fn(|| self.driver.poll_write().then_some(())).count();
            writes.into_iter().for_each(|(chunk, op)| self.driver.append(chunk, op));
            let started: Vec<_> = std::iter::from_fn(|| self.driver.store.poll_io()).collect();
            let took = cpu_nanos() - start;

            (self.now, busy) = (self.now + took, busy + took);
            arrivals.drain(..finished).for_each(|arrival| times += self.now - arrival);
            started.into_iter().for_each(|io| self.disk.submit(self.now, io));
        }
        (times, busy)
    }

    fn draw(&mut self) -> (u32, Op) {
        let chunk = self.rng.random_range(0..self.chunks);
        let block = self.rng.random_range(0..self.options.segments * SEGMENT_BLOCKS);
        (
            chunk,
            Op::Write(Blocks::checksummed(
                &ChecksumKey::default(),
                key(chunk),
                block,
                Buffer::copy(&[0; BLOCK_SIZE]),
            )),
        )
    }

    fn report(&self, rate: f64, times: &Histogram<u64>, cpu_nanos: u64) {
        let (writes, Traffic { reads, bytes_written, .. }) =
            (times.len() as f64, self.disk.traffic);
        let shares = bytes_written.map(|bytes| bytes as f64 / BLOCK_SIZE as f64 / writes);
        let parts = PARTS.iter().zip(shares).map(|(part, share)| format!("{part} {share:.2}"));
        let [p50, p99, p999, longest] =
            [0.5, 0.99, 0.999, 1.0].map(|q| times.value_at_quantile(q) as f64 / 1e6);
        println!(
            "{rate} a second: {:.2} bytes written for each ({}); {:.2} reads and {:.1} µs of CPU for \
             each write; p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, longest {longest:.1} ms",
            shares.iter().sum::<f64>(),
            parts.collect::<Vec<_>>().join(", "),
            reads as f64 / writes,
            cpu_nanos as f64 / writes / 1e3,
        );
    }
}

fn cpu_nanos() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec).exact::<u64>()
}

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has it");
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.and_then(|kib| kib.trim().parse::<u64>().ok()).expect("it gives the peak") >> 10
}
