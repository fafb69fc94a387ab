//! Our own stream: a line of magic, and then records.
//!
//! A record is a kind (one byte), an offset and a length (eight bytes each, little-endian), data if
//! its kind has any, and a CRC-64/NVME of the whole stream up to there. So a record that is damaged,
//! missing, repeated or out of order is found before it is acted on. The first record is the
//! [`Section`], in JSON, and the last says that it is the last.

use std::io::{self, Read, Write};

use anyhow::{Context, bail, ensure};
use crc_fast::{CrcAlgorithm, Digest};

use super::{Change, MAX_DATA, Section, Source, expect_end, take, take_array};

pub const MAGIC: &[u8; 12] = b"ballast s1\r\n";
const DAMAGED: &str = "the stream is damaged, or its parts are out of order";

const SECTION: u8 = b's';
const WRITE: u8 = b'w';
const ZERO: u8 = b'z';
const END: u8 = b'e';

pub struct Writer<W> {
    output: W,
    digest: Digest,
}

impl<W: Write> Writer<W> {
    pub fn begin(mut output: W, section: &Section) -> io::Result<Self> {
        output.write_all(MAGIC)?;
        let mut writer = Self { output, digest: Digest::new(CrcAlgorithm::Crc64Nvme) };
        let text = serde_json::to_vec(section)?;
        writer.record(SECTION, 0, text.len() as u64, &text)?;
        Ok(writer)
    }

    pub fn add(&mut self, change: &Change) -> io::Result<()> {
        match *change {
            Change::Write { offset, ref data } => {
                self.record(WRITE, offset, data.len() as u64, data)
            }
            Change::Zero { offset, length } => self.record(ZERO, offset, length, &[]),
        }
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.record(END, 0, 0, &[])?;
        self.output.flush()
    }

    fn record(&mut self, kind: u8, offset: u64, length: u64, data: &[u8]) -> io::Result<()> {
        for part in [&[kind][..], &offset.to_le_bytes(), &length.to_le_bytes(), data] {
            self.digest.update(part);
            self.output.write_all(part)?;
        }
        self.output.write_all(&self.digest.finalize().to_le_bytes())
    }
}

/// Reads what follows the magic.
pub struct Reader<R> {
    input: R,
    digest: Digest,
    has_begun: bool,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R) -> Self {
        Self { input, digest: Digest::new(CrcAlgorithm::Crc64Nvme), has_begun: false }
    }

    fn record(&mut self) -> anyhow::Result<(u8, u64, u64, Vec<u8>)> {
        let [kind] = take_array(&mut self.input)?;
        let (offset, length) = (take_array(&mut self.input)?, take_array(&mut self.input)?);
        let size = if matches!(kind, SECTION | WRITE) { u64::from_le_bytes(length) } else { 0 };
        ensure!(size <= MAX_DATA.into(), DAMAGED);
        let data = take(&mut self.input, size.try_into()?)?;
        [&[kind][..], &offset, &length, &data].iter().for_each(|part| self.digest.update(part));
        ensure!(take_array(&mut self.input)? == self.digest.finalize().to_le_bytes(), DAMAGED);
        Ok((kind, u64::from_le_bytes(offset), u64::from_le_bytes(length), data))
    }
}

impl<R: Read> Source for Reader<R> {
    fn next_section(&mut self) -> anyhow::Result<Option<Section>> {
        if std::mem::replace(&mut self.has_begun, true) {
            return Ok(None);
        }
        let (SECTION, _, _, text) = self.record()? else { bail!(DAMAGED) };
        serde_json::from_slice(&text).context(DAMAGED)
    }

    fn next_change(&mut self) -> anyhow::Result<Option<Change>> {
        match self.record()? {
            (WRITE, offset, _, data) => Ok(Some(Change::Write { offset, data })),
            (ZERO, offset, length, _) => Ok(Some(Change::Zero { offset, length })),
            (END, ..) => expect_end(&mut self.input).map(|()| None),
            _ => bail!(DAMAGED),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(stream: &[u8]) -> anyhow::Result<Vec<Change>> {
        let mut reader = Reader::new(&stream[MAGIC.len()..]);
        reader.next_section()?;
        std::iter::from_fn(|| reader.next_change().transpose()).collect()
    }

    #[test]
    fn no_damaged_truncated_or_reordered_stream_is_accepted() {
        let changes = [3, 9].map(|offset| Change::Write { offset, data: vec![7; 5] });
        let mut stream = Vec::new();
        let mut writer = Writer::begin(&mut stream, &Section::default()).unwrap();
        changes.iter().for_each(|change| writer.add(change).unwrap());
        writer.finish().unwrap();
        assert_eq!(read(&stream).unwrap(), changes);

        for at in MAGIC.len()..stream.len() {
            let mut damaged = stream.clone();
            damaged[at] ^= 1;
            assert!(read(&damaged).is_err() && read(&stream[..at]).is_err(), "at byte {at}");
        }
        let (write, end) = (30, stream.len() - 25);
        stream[end - 2 * write..end].rotate_left(write);
        assert_eq!(read(&stream).unwrap_err().to_string(), DAMAGED);
    }
}
