//! Telling what is missing from a disk from what was only misread.
//!
//! What verifies is known after one read. What does not may be there all the same, since a read can
//! fail, or give wrong bytes, in passing. Opening writes over whatever it did not find, so it believes
//! in a loss only if the disk gives the very same answers again, after each of some pauses. If any
//! answer differs it starts afresh, and a disk that never agrees with itself is not opened.

use std::io;
use std::time::Duration;

use bytes::Bytes;

use super::OpenError;
use crate::device::Device;
use crate::frame::crc;

/// So many tries make one failed read, so that a disk that fails some at random can still agree with itself.
const TRIES: usize = 3;
const MAX_READINGS: usize = 8;

/// The worst that a reading has failed to find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    Nothing,
    /// What a sound disk may lack too, such as the writes that a crash has cut short.
    Unwritten,
    /// What was durable.
    Durable,
}

impl Missing {
    fn pauses(self) -> impl Iterator<Item = Duration> {
        let millis: &[u64] = match self {
            Self::Nothing => &[],
            Self::Unwritten => &[10, 100],
            Self::Durable => &[100, 1000, 4000],
        };
        millis.iter().copied().map(Duration::from_millis)
    }
}

/// What `read` makes of the disk, once that can be believed. It cannot write.
pub fn confirmed<T>(
    device: &mut dyn Device,
    mut read: impl FnMut(&mut dyn Device) -> Result<(T, Missing), OpenError>,
) -> Result<T, OpenError> {
    for _ in 0..MAX_READINGS {
        let mut reading = Reading { device, answers: Vec::new() };
        let outcome = read(&mut reading);
        let missing = match &outcome {
            _ if reading.answers.iter().any(|answer| answer.crc.is_none()) => Missing::Durable,
            Ok((_, missing)) => *missing,
            Err(OpenError::RootDamaged | OpenError::NotFormatted) => Missing::Durable,
            Err(_) => Missing::Nothing,
        };
        if missing.pauses().all(|pause| reading.is_same_after(pause)) {
            return outcome.map(|(found, _)| found);
        }
        tracing::warn!("the disk has given two answers to the same read, and is read afresh");
    }
    let error =
        "the disk keeps giving different answers to the same reads. Nothing has been changed";
    Err(io::Error::other(error).into())
}

/// A disk that can only be read, with all that it has answered.
struct Reading<'a> {
    device: &'a mut dyn Device,
    answers: Vec<Answer>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Answer {
    offset: u64,
    len: usize,
    /// Nothing if the read failed.
    crc: Option<u64>,
}

impl Reading<'_> {
    fn is_same_after(&mut self, pause: Duration) -> bool {
        self.device.pause(pause).is_ok()
            && self
                .answers
                .iter()
                .all(|first| ask(self.device, first.offset, first.len).1 == *first)
    }
}

fn ask(device: &mut dyn Device, offset: u64, len: usize) -> (io::Result<Bytes>, Answer) {
    let mut result = device.read(offset, len);
    for _ in 1..TRIES {
        result = result.or_else(|_| device.read(offset, len));
    }
    let crc = result.as_deref().ok().map(crc);
    (result, Answer { offset, len, crc })
}

impl Device for Reading<'_> {
    fn size(&self) -> u64 {
        self.device.size()
    }

    fn sector_size(&self) -> usize {
        self.device.sector_size()
    }

    fn can_discard(&self) -> bool {
        self.device.can_discard()
    }

    fn skip_holes(&self, offset: u64) -> u64 {
        self.device.skip_holes(offset)
    }

    fn read(&mut self, offset: u64, len: usize) -> io::Result<Bytes> {
        let (result, answer) = ask(self.device, offset, len);
        self.answers.push(answer);
        result
    }

    fn pause(&mut self, time: Duration) -> io::Result<()> {
        self.device.pause(time)
    }

    fn write(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        unreachable!("nothing is written on the word of one reading")
    }

    fn flush(&mut self) -> io::Result<()> {
        unreachable!("nothing has been written")
    }
}
