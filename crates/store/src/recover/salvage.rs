//! Reading around bad sectors, so that each costs only what it held.
//!
//! An unreadable sector reads as zeroes, which fail the checksum of any record. It then counts as
//! rot would, and is mended when it is next written.

use std::io;

use bytes::{Bytes, BytesMut};

use crate::device::{Device, aligned};
use crate::layout::BLOCK;

/// A disk that cannot read this much in a row may be failing as a whole, which may pass. To go on
/// would be to take all that it holds for lost. So sectors all over it are tried first.
const MAX_BAD_RUN_BYTES: usize = 256 << 10;
const SAMPLES: u64 = 8;

/// [`Device::read`], with zeroes in place of the sectors that cannot be read.
pub fn read(device: &mut dyn Device, offset: u64, len: usize) -> io::Result<Bytes> {
    device.read(offset, len).or_else(|error| {
        tracing::warn!(%error, offset, len, "a read failed, and is tried again in pieces");
        let mut salvage = Salvage { device, found: aligned(len), bad_run: 0 };
        salvage.read(offset, len)?;
        Ok(salvage.found.freeze())
    })
}

struct Salvage<'a> {
    device: &'a mut dyn Device,
    found: BytesMut,
    /// How many of the last bytes were unreadable.
    bad_run: usize,
}

impl Salvage<'_> {
    /// By halves, since a failed read can take a real disk seconds.
    fn read(&mut self, offset: u64, len: usize) -> io::Result<()> {
        let sector = self.device.sector_size();
        match self.device.read(offset, len) {
            Ok(bytes) => {
                self.found.extend_from_slice(&bytes);
                self.bad_run = 0;
            }
            Err(_) if len > sector => {
                let half = (len / 2).next_multiple_of(sector);
                self.read(offset, half)?;
                self.read(offset + half as u64, len - half)?;
            }
            Err(error) => {
                if self.bad_run >= MAX_BAD_RUN_BYTES {
                    self.is_mostly_readable().then_some(()).ok_or(error)?;
                    self.bad_run = 0;
                }
                self.found.resize(self.found.len() + len, 0);
                self.bad_run += len;
            }
        }
        Ok(())
    }

    fn is_mostly_readable(&mut self) -> bool {
        let (sector, step) =
            (self.device.sector_size(), self.device.size() / SAMPLES / BLOCK * BLOCK);
        let readable = (0..SAMPLES).filter(|at| self.device.read(at * step, sector).is_ok());
        readable.count() as u64 > SAMPLES / 2
    }
}
