//! Random reads and writes, at a rate or at a depth.
//!
//! The bytes go to a real file, and every read is checked. Latency is in simulated time, on a disk
//! that serves one operation at a time, so it is the same on any machine. CPU time is real.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ballast_cast::Cast;
use ballast_map::{BLOCK_SIZE, CHUNK_BLOCKS, CHUNK_SIZE, Span};
use ballast_store::{Config, ReadId, Want};
use ballast_wire::{Blocks, ChecksumKey, Op};
use hdrhistogram::Histogram;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::disk::{Disk, Traffic};
use crate::driver::{Driver, key};

#[derive(Clone, clap::Args)]
pub struct Options {
    #[arg(long, default_value = "/dev/shm")]
    dir: PathBuf,
    #[arg(long, default_value_t = 4)]
    disk_gib: u64,
    /// The share of the disk that holds data.
    #[arg(long, default_value_t = 0.8)]
    full: f64,
    #[command(flatten)]
    memory: Memory,
    #[command(flatten)]
    shape: Shape,
}

/// What the store may keep of its checksums, where that is not to be the default.
#[derive(Clone, Copy, clap::Args)]
pub struct Memory {
    #[arg(long)]
    cache_kib: Option<usize>,
    #[arg(long)]
    loose_checksums: Option<usize>,
}

impl Memory {
    pub fn config(self, size: u64) -> Config {
        let usual = Config::for_disk(size);
        Config {
            checksum_cache_bytes: self
                .cache_kib
                .map_or(usual.checksum_cache_bytes, |kib| kib << 10),
            loose_checksums: self.loose_checksums.unwrap_or(usual.loose_checksums),
            ..usual
        }
    }
}

#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// As many again are made first, and not measured.
    #[arg(long, default_value_t = 500_000)]
    pub requests: u64,
    /// In each request: a power of two, up to 64.
    #[arg(long, default_value_t = 1)]
    pub blocks: u16,
    #[arg(long, default_value_t = 1.0)]
    pub writes: f64,
    /// Poisson arrivals at this rate. Without it, `depth` requests are kept outstanding.
    #[arg(long)]
    pub rate: Option<f64>,
    #[arg(long, default_value_t = 16)]
    pub depth: usize,
    /// A uniform number to this power picks the address: 7 sends 80% of requests to 21% of the data.
    #[arg(long, default_value_t = 1)]
    pub skew: i32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

pub fn run(options: &Options) {
    let size = options.disk_gib << 30;
    let mut disk = Disk::new(&options.dir, size);
    let chunks = (size as f64 * options.full / CHUNK_SIZE as f64).clamped::<u32>();
    let mut driver = Driver::format(&mut disk, options.memory.config(size));
    let mut load = Load::new(&mut driver, &mut disk, chunks, options.shape);
    load.fill();
    load.measure();
    recover(&mut driver, &mut disk);
}

pub fn recover(driver: &mut Driver, disk: &mut Disk) {
    disk.crash();
    let start = Instant::now();
    driver.recover(disk);
    let Traffic { bytes_read, busy_nanos, .. } = disk.traffic;
    let (cpu, busy) = (start.elapsed(), Duration::from_nanos(busy_nanos));
    println!("recovery: {cpu:.2?} of CPU; {} MiB read, in {busy:.2?} of disk", bytes_read >> 20);
}

pub struct Load<'a> {
    driver: &'a mut Driver,
    disk: &'a mut Disk,
    chunks: u32,
    shape: Shape,
    rng: StdRng,
    now: u64,
    /// What each block was last written with, if the disk was filled.
    tags: Vec<u32>,
    issued: u32,
    writes: VecDeque<Request>,
    reads: BTreeMap<ReadId, Request>,
    /// In nanoseconds: simulated for requests, and real for each call to the store.
    write_times: Histogram<u64>,
    read_times: Histogram<u64>,
    call_times: Histogram<u64>,
}

#[derive(Clone, Copy)]
struct Request {
    arrival: u64,
    block: usize,
    count: usize,
    /// To write, or the least that a read may find in its first block.
    tag: u32,
}

impl<'a> Load<'a> {
    pub fn new(driver: &'a mut Driver, disk: &'a mut Disk, chunks: u32, shape: Shape) -> Self {
        let times = || Histogram::new(3).expect("three digits are allowed");
        let (write_times, read_times, call_times) = (times(), times(), times());
        let (now, tags, issued, writes, reads) = Default::default();
        let rng = StdRng::seed_from_u64(shape.seed);
        Self {
            driver,
            disk,
            chunks,
            shape,
            rng,
            now,
            tags,
            issued,
            writes,
            reads,
            write_times,
            read_times,
            call_times,
        }
    }

    fn fill(&mut self) {
        self.tags = vec![0; self.blocks()];
        for block in (0..self.blocks()).step_by(64) {
            self.wait_for_depth(4);
            self.write(block, 64);
        }
        self.wait_for_depth(1);
    }

    pub fn measure(&mut self) {
        self.requests();
        let start = self.now;
        self.disk.traffic = Traffic::default();
        for times in [&mut self.write_times, &mut self.read_times, &mut self.call_times] {
            times.reset();
        }
        self.requests();
        self.report((self.now - start) as f64);
    }

    fn blocks(&self) -> usize {
        self.chunks as usize * usize::from(CHUNK_BLOCKS)
    }

    fn requests(&mut self) {
        let count = usize::from(self.shape.blocks);
        for _ in 0..self.shape.requests {
            match self.shape.rate {
                Some(rate) => self.wait_for_arrival(rate),
                None => self.wait_for_depth(self.shape.depth),
            }
            let place = self.rng.random::<f64>().powi(self.shape.skew);
            let block = (place * (self.blocks() / count) as f64).clamped::<usize>() * count;
            match self.rng.random_bool(self.shape.writes) {
                true => self.write(block, count),
                false => self.read(block, count),
            }
        }
    }

    fn wait_for_arrival(&mut self, rate: f64) {
        let arrival = self.now + (-self.rng.random::<f64>().ln() * 1e9 / rate).clamped::<u64>();
        while self.submit().is_some_and(|done| done <= arrival) {
            self.complete();
        }
        self.now = arrival;
    }

    fn wait_for_depth(&mut self, depth: usize) {
        while self.writes.len() + self.reads.len() >= depth {
            if self.submit().is_some() {
                self.complete();
            }
        }
    }

    fn write(&mut self, block: usize, count: usize) {
        self.issued += 1;
        let (chunk, span) = locate(block, count);
        let data = self.issued.to_le_bytes().repeat(count * BLOCK_SIZE / 4);
        let blocks =
            Blocks::checksummed(&ChecksumKey::default(), key(chunk), span.first, data.into());
        self.call(|driver| driver.append(chunk, Op::Write(blocks)));
        self.writes.push_back(Request { arrival: self.now, block, count, tag: self.issued });
    }

    fn read(&mut self, block: usize, count: usize) {
        self.issued += 1;
        let ((chunk, span), id) = (locate(block, count), ReadId(self.issued.into()));
        self.call(|driver| driver.store.read(id, key(chunk), span, Want::Data));
        let tag = self.tags.get(block).copied().unwrap_or_default();
        self.reads.insert(id, Request { arrival: self.now, block, count, tag });
    }

    /// Returns when the disk will next complete something.
    fn submit(&mut self) -> Option<u64> {
        self.collect();
        while let Some(io) = self.call(|driver| driver.store.poll_io()) {
            self.disk.submit(self.now, io);
        }
        self.disk.next_completion()
    }

    fn complete(&mut self) {
        self.now = self.disk.next_completion().expect("something is in flight");
        let (id, bytes) = self.disk.complete();
        self.call(|driver| driver.store.handle_io(id, Ok(bytes)));
        self.collect();
    }

    fn collect(&mut self) {
        while !self.writes.is_empty() && self.call(|driver| driver.poll_write()) {
            let Request { arrival, block, count, tag } =
                self.writes.pop_front().expect("not empty");
            self.tags.iter_mut().skip(block).take(count).for_each(|old| *old = tag);
            self.write_times += self.now - arrival;
        }
        while let Some((id, blocks)) = self.driver.store.poll_read() {
            let Request { arrival, block, count, tag } = self.reads.remove(&id).expect("asked for");
            let found = blocks.data.first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
            assert!(
                found >= tag
                    && !blocks.is_damaged()
                    && blocks.verify(&ChecksumKey::default(), key(locate(block, count).0))
            );
            self.read_times += self.now - arrival;
        }
    }

    fn call<T>(&mut self, call: impl FnOnce(&mut Driver) -> T) -> T {
        let start = Instant::now();
        let result = call(self.driver);
        self.call_times += start.elapsed().as_nanos().clamped::<u64>();
        result
    }

    fn report(&self, nanos: f64) {
        let requests = self.shape.requests as f64;
        let bytes = requests * f64::from(self.shape.blocks) * BLOCK_SIZE as f64;
        let Traffic { reads, writes, bytes_read, bytes_written, busy_nanos } = self.disk.traffic;
        println!(
            "{:.0} requests/s, disk {:.0}% busy; for each request {:.2} reads and {:.2} writes, \
             {:.2}x bytes read and {:.2}x written, {:.2} µs of CPU",
            requests * 1e9 / nanos,
            busy_nanos as f64 * 100.0 / nanos,
            reads as f64 / requests,
            writes as f64 / requests,
            bytes_read as f64 / bytes,
            bytes_written as f64 / bytes,
            self.call_times.mean() * self.call_times.len() as f64 / requests / 1e3,
        );
        let all =
            [("write", &self.write_times), ("read", &self.read_times), ("call", &self.call_times)];
        for (name, times) in all.into_iter().filter(|(_, times)| !times.is_empty()) {
            let [p50, p99, p999, max] =
                [0.5, 0.99, 0.999, 1.0].map(|q| times.value_at_quantile(q) / 1000);
            println!("{name}: p50 {p50}, p99 {p99}, p99.9 {p999}, longest {max} µs");
        }
    }
}

fn locate(block: usize, count: usize) -> (u32, Span) {
    let size = usize::from(CHUNK_BLOCKS);
    (
        (block / size).exact::<u32>(),
        Span { first: (block % size).exact::<u16>(), count: count.exact::<u16>() },
    )
}
