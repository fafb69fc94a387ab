//! A sparse file that holds the bytes, and a clock that says when a limited disk would be done.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use ballast_store::device::{Device, Io, IoId, IoOp, aligned_zeroes};
use bytes::Bytes;

/// 200 MiB and 20,000 operations a second, in nanoseconds.
const NANOS_PER_MIB: u64 = 5_000_000;
const MIN_NANOS: u64 = 50_000;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub reads: u64,
    pub writes: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub busy_nanos: u64,
}

pub struct Disk {
    file: File,
    size: u64,
    queue: VecDeque<(u64, Io)>,
    pub traffic: Traffic,
}

impl Disk {
    pub fn new(dir: &Path, size: u64) -> Self {
        let file = tempfile::tempfile_in(dir).expect("a file for the disk");
        file.set_len(size).expect("a sparse file of that size");
        Self { file, size, queue: VecDeque::new(), traffic: Traffic::default() }
    }

    pub fn submit(&mut self, now: u64, io: Io) {
        let nanos = match &io.op {
            IoOp::Read { len, .. } => self.count_read(*len),
            IoOp::Write { parts, .. } => self.count_write(parts.iter().map(Bytes::len).sum()),
            IoOp::Flush | IoOp::Discard { .. } => 0,
        };
        let start = self.queue.back().map_or(now, |(done, _)| *done);
        self.queue.push_back((start + nanos, io));
    }

    pub fn next_completion(&self) -> Option<u64> {
        self.queue.front().map(|(done, _)| *done)
    }

    pub fn complete(&mut self) -> (IoId, Bytes) {
        let (_, io) = self.queue.pop_front().expect("something is in flight");
        let mut bytes = Bytes::new();
        match io.op {
            IoOp::Read { offset, len } => bytes = self.read_at(offset, len).expect("it reads"),
            IoOp::Write { mut offset, parts, .. } => {
                for part in parts {
                    self.file.write_all_at(&part, offset).expect("there is room");
                    offset += part.len() as u64;
                }
            }
            IoOp::Flush | IoOp::Discard { .. } => {}
        }
        (io.id, bytes)
    }

    pub fn crash(&mut self) {
        self.queue.clear();
        self.traffic = Traffic::default();
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut buffer = aligned_zeroes(len);
        self.file.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.freeze())
    }

    fn count_read(&mut self, len: usize) -> u64 {
        self.traffic.reads += 1;
        self.traffic.bytes_read += len as u64;
        self.count_time(len)
    }

    fn count_write(&mut self, len: usize) -> u64 {
        self.traffic.writes += 1;
        self.traffic.bytes_written += len as u64;
        self.count_time(len)
    }

    fn count_time(&mut self, len: usize) -> u64 {
        let nanos = MIN_NANOS.max((len as u64 * NANOS_PER_MIB) >> 20);
        self.traffic.busy_nanos += nanos;
        nanos
    }
}

impl Device for Disk {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        self.count_read(len);
        self.read_at(offset, len)
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.count_write(data.len());
        self.file.write_all_at(data, offset)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
