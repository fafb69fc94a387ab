//! Closed-loop random I/O over any of the three transports, with every read checked. The load is
//! the same for each. It destroys what the volume holds. `scripts/compare-transports` runs it.

#[path = "../tests/guests/blkio.rs"]
mod blkio;
#[path = "../tests/guests/initiator.rs"]
mod initiator;

use std::fs;
use std::io::Read;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use ballast_verify::nbd;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::initiator::{Entry, Host, READ, WRITE};

#[derive(Parser)]
struct Options {
    /// A vhost-user-blk socket, an NBD URI, or nvme://ADDRESS/VOLUME for the host nqn.load
    target: String,
    /// Of the volume, in bytes
    #[arg(long)]
    size: usize,
    /// Of each request, in bytes
    #[arg(long)]
    block: usize,
    /// The gateway's process, whose processor time is measured
    #[arg(long)]
    gateway: u32,
    /// Ask for NVMe's digests
    #[arg(long)]
    digests: bool,
    #[arg(long)]
    depth: usize,
    /// The percentage of requests that are writes
    #[arg(long)]
    writes: u32,
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Duration,
}

/// What becomes of the request in a place: the data that was read, or nothing if it failed.
type Completed<'a> = &'a mut dyn FnMut(usize, Option<&[u8]>);

trait Transport {
    fn read(&mut self, place: usize, offset: u64, len: usize);

    fn write(&mut self, place: usize, offset: u64, data: &[u8]);

    /// Sends what is queued, waits, and reports all that has come.
    fn wait(&mut self, completed: Completed) -> anyhow::Result<()>;
}

/// With the size of a request.
impl Transport for (blkio::Disk, usize) {
    fn read(&mut self, place: usize, offset: u64, len: usize) {
        self.0.queues[0].read(offset, place * len, len);
    }

    fn write(&mut self, place: usize, offset: u64, data: &[u8]) {
        let (queue, len) = (&mut self.0.queues[0], data.len());
        queue.buffer()[place * len..][..len].copy_from_slice(data);
        queue.write(offset, place * len, len);
    }

    fn wait(&mut self, completed: Completed) -> anyhow::Result<()> {
        let (queue, len) = (&mut self.0.queues[0], self.1);
        for (at, succeeded) in queue.wait() {
            completed(at / len, succeeded.then_some(&queue.buffer()[at..at + len]));
        }
        Ok(())
    }
}

impl Transport for nbd::Connection<usize> {
    fn read(&mut self, place: usize, offset: u64, len: usize) {
        self.submit(nbd::Command::Read, offset, len.try_into().unwrap(), place);
    }

    fn write(&mut self, place: usize, offset: u64, data: &[u8]) {
        let len = data.len().try_into().unwrap();
        self.submit(nbd::Command::Write, offset, len, place).copy_from_slice(data);
    }

    fn wait(&mut self, completed: Completed) -> anyhow::Result<()> {
        self.send()?;
        nbd::Connection::wait(self, Duration::from_secs(1))?;
        Ok(self.receive(|place, reply| completed(place, reply.ok()))?)
    }
}

/// Like the NBD client, it reads its socket once for each wait, and looks at replies where they lie.
struct Nvme {
    _admin: initiator::Queue,
    queue: initiator::Queue,
    input: Vec<u8>,
    received: usize,
}

impl Transport for Nvme {
    fn read(&mut self, place: usize, offset: u64, len: usize) {
        self.queue.submit(Entry::io(READ, offset, len).numbered(place.try_into().unwrap()), &[]);
    }

    fn write(&mut self, place: usize, offset: u64, data: &[u8]) {
        let entry = Entry::io(WRITE, offset, data.len());
        self.queue.submit(entry.numbered(place.try_into().unwrap()), data);
    }

    fn wait(&mut self, completed: Completed) -> anyhow::Result<()> {
        self.queue.flush()?;
        let len = self.queue.socket.read(&mut self.input[self.received..])?;
        ensure!(len > 0, "the gateway has closed the connection");
        self.received += len;
        let mut rest = &self.input[..self.received];
        while let Some((place, result)) = initiator::take_completion(&mut rest) {
            completed(place.into(), result.ok());
        }
        let taken = self.received - rest.len();
        if taken > 0 {
            self.input.copy_within(taken..self.received, 0);
            self.received -= taken;
        }
        Ok(())
    }
}

/// Each place in the queue has its own share of the blocks, so no two requests overlap.
struct Load {
    transport: Box<dyn Transport>,
    random: SmallRng,
    /// What each block's bytes were last drawn from.
    seeds: Vec<u64>,
    /// For each place: the block, whether it is being read, and since when.
    under_way: Vec<(usize, bool, Instant)>,
    /// Room for one block.
    scratch: Vec<u8>,
}

fn fill(seed: u64, block: &mut [u8]) {
    SmallRng::seed_from_u64(seed).fill_bytes(block);
}

impl Load {
    fn start(&mut self, place: usize, block: usize, is_read: bool) {
        let offset = (block * self.scratch.len()) as u64;
        if is_read {
            self.transport.read(place, offset, self.scratch.len());
        } else {
            self.seeds[block] = self.random.random();
            fill(self.seeds[block], &mut self.scratch);
            self.transport.write(place, offset, &self.scratch);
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
        self.under_way = vec![(0, false, Instant::now()); depth];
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
            self.transport.wait(&mut |place, data| {
                let (block, is_read, began) = self.under_way[place];
                latencies.push(began.elapsed());
                let data = data.unwrap_or_else(|| panic!("an I/O error at block {block}"));
                if is_read {
                    fill(self.seeds[block], &mut self.scratch);
                    assert!(data == self.scratch, "block {block} is wrong");
                }
                free.push(place);
                busy -= 1;
            })?;
        }
    }
}

fn connect(options: &Options, places: usize) -> anyhow::Result<Box<dyn Transport>> {
    let Options { target, block, digests, .. } = options;
    if let Some((address, volume)) =
        target.strip_prefix("nvme://").and_then(|it| it.split_once('/'))
    {
        let host = Host { has_digests: *digests, ..Host::new(address, "nqn.load", volume) };
        let (_admin, queue) = host.open().map_err(|status| anyhow!("status {status:#x}"))?;
        let input = vec![0; (block + 64).max(256 << 10)];
        return Ok(Box::new(Nvme { _admin, queue, input, received: 0 }));
    }
    if target.starts_with("nbd") {
        return Ok(Box::new(nbd::Connection::open(target)?));
    }
    let disk = blkio::Disk::open(target, 1, places * block)?;
    ensure!(disk.driver.get_u64("capacity")? >= options.size as u64, "the volume is too small");
    Ok(Box::new((disk, *block)))
}

fn processor_time(process: u32) -> anyhow::Result<Duration> {
    let mut total = 0;
    for thread in fs::read_dir(format!("/proc/{process}/task"))? {
        let figures = fs::read_to_string(thread?.path().join("schedstat")).unwrap_or_default();
        total += figures.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0);
    }
    Ok(Duration::from_nanos(total))
}

/// Prints requests a second, the median and p99 in microseconds, and the gateway's microseconds for each.
fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let Options { size, block, depth, writes, duration, gateway, .. } = options;
    let (blocks, prefill_depth) = (size / block, ((256 << 10) / block).max(1));
    let mut load = Load {
        transport: connect(&options, depth.max(prefill_depth))?,
        random: SmallRng::from_os_rng(),
        seeds: vec![0; blocks],
        under_way: Vec::new(),
        scratch: vec![0; block],
    };
    let mut unwritten = 0..blocks;
    load.run(prefill_depth, |_| unwritten.next().map(|block| (block, false)))?;

    let spent_before = processor_time(gateway)?;
    let (mut random, began) = (SmallRng::from_os_rng(), Instant::now());
    let mut latencies = load.run(depth, |place| {
        let block = random.random_range(0..blocks / depth) * depth + place;
        (began.elapsed() < duration).then(|| (block, !random.random_ratio(writes, 100)))
    })?;
    let achieved = latencies.len() as f64 / began.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let percentile = |at: usize| latencies[latencies.len() * at / 100].as_micros();
    let cost =
        (processor_time(gateway)? - spent_before).as_secs_f64() * 1e6 / latencies.len() as f64;
    println!("{achieved} {} {} {cost}", percentile(50), percentile(99));
    Ok(())
}
