//! A disk of many terabytes that keeps only metadata, and keeps that outside the store's memory.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ballast_cast::Cast;
use ballast_store::Config;
use ballast_store::device::{Device, Io, IoId, IoOp, aligned_zeroes};
use ballast_store::testing::{Areas, areas};
use ballast_wire::Checksum;
use bytes::Bytes;
use rustix::fs::{FallocateFlags, fallocate};

/// An NVMe drive, in nanoseconds. Operations overlap, but their bytes share one pipe of 2 GB/s.
const READ_NANOS: u64 = 80_000;
const WRITE_NANOS: u64 = 20_000;
const FLUSH_NANOS: u64 = 500_000;
pub const BYTES_PER_NANO: u64 = 2;

/// The image is a ring, of which only the latest part is needed again.
const IMAGE_KEPT_BYTES: u64 = 1200 << 20;
const MAX_DIFFERENCES: usize = 24 << 20;

pub const PARTS: [&str; 4] = ["journal and logs", "image", "checksums", "data"];

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub reads: u64,
    pub bytes_read: u64,
    /// By [`PARTS`].
    pub bytes_written: [u64; 4],
}

pub struct Disk {
    size: u64,
    sector_size: usize,
    areas: Areas,
    /// All that lies before the checksum pages.
    file: File,
    image_writes: VecDeque<(u64, u64)>,
    image_bytes: u64,
    /// For each page, where its differences from an aged one begin. They end at one for no position.
    pages: Vec<u32>,
    differences: Vec<(u16, [u8; 8])>,
    in_flight: BTreeMap<(u64, IoId), IoOp>,
    pipe_free_at: u64,
    pub traffic: Traffic,
}

const END: (u16, [u8; 8]) = (u16::MAX, [0xff; 8]);

/// Ageing zeroes the first block of each segment.
fn aged_sum(at: usize) -> [u8; 8] {
    if at.is_multiple_of(64) { Checksum::ZEROED } else { Checksum::HOLE }.0.to_le_bytes()
}

impl Disk {
    /// Takes and touches all the memory that it will need.
    pub fn new(dir: &Path, size: u64, sector_size: usize, config: &Config) -> Self {
        let (areas, file) = (areas(size, config), tempfile::tempfile_in(dir).expect("a file"));
        file.set_len(areas.pages).expect("a sparse file of that size");
        let mut differences = vec![END; MAX_DIFFERENCES];
        differences.truncate(2);
        let pages = vec![1; (areas.data - areas.pages).exact::<usize>() / sector_size];
        let (image_writes, image_bytes, in_flight, pipe_free_at, traffic) = Default::default();
        Self {
            size,
            sector_size,
            areas,
            file,
            image_writes,
            image_bytes,
            pages,
            differences,
            in_flight,
            pipe_free_at,
            traffic,
        }
    }

    pub fn submit(&mut self, now: u64, io: Io) {
        self.pipe_free_at = self.pipe_free_at.max(now) + io.op.bytes() as u64 / BYTES_PER_NANO;
        let latency = match io.op {
            IoOp::Read { .. } => READ_NANOS,
            IoOp::Write { .. } | IoOp::Discard { .. } => WRITE_NANOS,
            IoOp::Flush => FLUSH_NANOS,
        };
        self.in_flight.insert((self.pipe_free_at + latency, io.id), io.op);
    }

    pub fn next_completion(&self) -> Option<u64> {
        self.in_flight.first_key_value().map(|((at, _), _)| *at)
    }

    pub fn poll_completion(&mut self, now: u64) -> Option<(IoId, Bytes)> {
        let ((_, id), op) =
            self.in_flight.first_entry().filter(|it| it.key().0 <= now)?.remove_entry();
        Some((id, self.perform(op)))
    }

    pub fn perform(&mut self, op: IoOp) -> Bytes {
        match op {
            IoOp::Read { offset, len } => return self.read(offset, len).expect("it reads"),
            IoOp::Write { mut offset, parts, .. } => {
                for part in parts {
                    self.write(offset, &part).expect("there is room");
                    offset += part.len() as u64;
                }
            }
            IoOp::Flush | IoOp::Discard { .. } => {}
        }
        Bytes::new()
    }

    pub fn crash(&mut self) {
        self.in_flight.clear();
    }

    fn page(&mut self, offset: u64) -> &mut u32 {
        &mut self.pages[(offset - self.areas.pages).exact::<usize>() / self.sector_size]
    }

    fn write_page(&mut self, offset: u64, page: &[u8]) {
        let start = self.differences.len();
        let sums = (0..).zip(page.as_chunks().0.iter().copied());
        self.differences.extend(sums.filter(|&(at, sum)| sum != aged_sum(at.into())));
        if self.differences.len() == start {
            return *self.page(offset) = 1;
        }
        self.differences.push(END);
        assert!(self.differences.len() < MAX_DIFFERENCES, "the run is too long for this disk");
        *self.page(offset) = start.exact::<u32>();
    }

    fn forget_old_image(&mut self, offset: u64, len: u64) -> io::Result<()> {
        self.image_writes.push_back((offset, len));
        self.image_bytes += len;
        let has_lapped = self.areas.pages - self.areas.image < 2 * IMAGE_KEPT_BYTES;
        while self.image_bytes > IMAGE_KEPT_BYTES {
            let (offset, len) = self.image_writes.pop_front().expect("they were counted");
            self.image_bytes -= len;
            if !has_lapped {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&self.file, punch, offset, len)?;
            }
        }
        Ok(())
    }
}

impl Device for Disk {
    fn size(&self) -> u64 {
        self.size
    }

    fn sector_size(&self) -> usize {
        self.sector_size
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.traffic.reads += 1;
        self.traffic.bytes_read += len as u64;
        let mut bytes = aligned_zeroes(len);
        if offset < self.areas.pages {
            self.file.read_exact_at(&mut bytes, offset)?;
        } else if offset < self.areas.data {
            let (start, sums) = (*self.page(offset) as usize, bytes.as_chunks_mut().0);
            sums.iter_mut().enumerate().for_each(|(at, sum)| *sum = aged_sum(at));
            let differences = self.differences[start..].iter().take_while(|it| **it != END);
            differences.for_each(|&(at, sum)| sums[usize::from(at)] = sum);
        }
        Ok(bytes.freeze())
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let Areas { image, pages, data: extents, .. } = self.areas;
        let part = [image, pages, extents].iter().filter(|start| offset >= **start).count();
        self.traffic.bytes_written[part] += data.len() as u64;
        if offset < pages {
            self.file.write_all_at(data, offset)?;
        } else if offset < extents {
            self.write_page(offset, data);
        }
        if (image..pages).contains(&offset) {
            self.forget_old_image(offset, data.len() as u64)?;
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
