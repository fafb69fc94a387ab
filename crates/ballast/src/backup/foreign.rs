//! Streams that others write: raw images, and what Ceph's `rbd export` and `rbd export-diff` do.
//!
//! None of them has a checksum, so only damage to their structure can be found.

use std::io::Read;

use anyhow::{bail, ensure};

use super::container::Container;
use super::{Change, MAX_DATA, Section, Source, expect_end, sift, take, take_array};

pub const DIFF_V1: &[u8; 12] = b"rbd diff v1\n";
pub const DIFF_V2: &[u8; 12] = b"rbd diff v2\n";
/// What `rbd export --export-format 2` begins with, but for its newline.
pub const IMAGE_V2: &[u8; 12] = b"rbd image v2";
const IMAGE_DIFFS: &[u8] = b"rbd image diffs v2\n";
const DAMAGED: &str = "the stream is not as `rbd` writes one";

/// The bytes of a disk, and nothing else.
pub struct Raw<R> {
    input: R,
    size: u64,
    /// How much has been read, once its one section has begun.
    offset: Option<u64>,
    /// Last first.
    sifted: Vec<Change>,
    /// The end of a pipe can be looked at only when it comes.
    check_tail: CheckTail,
}

type CheckTail = fn(&[u8]) -> Result<(), Container>;

impl<R> Raw<R> {
    pub fn new(input: R, size: u64, check_tail: CheckTail) -> Self {
        Self { input, size, offset: None, sifted: Vec::new(), check_tail }
    }
}

impl<R: Read> Source for Raw<R> {
    fn next_section(&mut self) -> anyhow::Result<Option<Section>> {
        let is_first = self.offset.replace(0).is_none();
        Ok(is_first.then(|| Section { size: self.size, ..Section::default() }))
    }

    fn next_change(&mut self) -> anyhow::Result<Option<Change>> {
        if self.sifted.is_empty() {
            let offset = self.offset.unwrap_or(0);
            let length = (self.size - offset).min(MAX_DATA.into());
            if length == 0 {
                return expect_end(&mut self.input).map(|()| None);
            }
            let data = take(&mut self.input, length.try_into()?)?;
            if offset + length == self.size {
                (self.check_tail)(&data).map_err(Container::refuse_as_raw)?;
            }
            self.sifted = sift(offset, &data);
            self.sifted.reverse();
            self.offset = Some(offset + length);
        }
        Ok(self.sifted.pop())
    }
}

/// One diff, or an image with a diff for each of its snapshots and one for itself.
pub struct Rbd<R> {
    input: R,
    /// In version 2 each record gives its length.
    has_lengths: bool,
    /// How many diffs have yet to begin, and whether the next one's magic has been read.
    diffs: (u64, bool),
    /// The tag of a record that has been begun.
    tag: Option<u8>,
    /// The offset and length of what is left of a long write.
    write: (u64, u64),
}

impl<R: Read> Rbd<R> {
    /// `input` follows `magic`.
    pub fn new(mut input: R, magic: &[u8; 12]) -> anyhow::Result<Self> {
        let mut diffs = (1, true);
        if magic == IMAGE_V2 {
            ensure!(take_array(&mut input)? == *b"\n", DAMAGED);
            // Its order, features, striping and metadata mean nothing here.
            while take_array(&mut input)? != *b"E" {
                skip_record(&mut input)?;
            }
            ensure!(take(&mut input, IMAGE_DIFFS.len())? == IMAGE_DIFFS, DAMAGED);
            diffs = (number(&mut input)?, false);
        }
        Ok(Self { input, has_lengths: magic != DIFF_V1, diffs, tag: None, write: (0, 0) })
    }

    /// The tag of the next record that we know, with its length passed over.
    fn next_tag(&mut self) -> anyhow::Result<u8> {
        loop {
            let [tag] = take_array(&mut self.input)?;
            match tag {
                b'e' => return Ok(tag),
                b'f' | b't' | b's' | b'w' | b'z' if !self.has_lengths => return Ok(tag),
                b'f' | b't' | b's' | b'w' | b'z' => return number(&mut self.input).map(|_| tag),
                // Whether the snapshot is protected. Some releases give a wrong length for it.
                b'p' if self.has_lengths => _ = take(&mut self.input, 9)?,
                _ => bail!(DAMAGED),
            }
        }
    }

    /// Ceph allows any character. One that we do not becomes its code, so `a:b` is `a_3Ab`.
    fn name(&mut self) -> anyhow::Result<Option<String>> {
        let length = u32::from_le_bytes(take_array(&mut self.input)?);
        ensure!(length <= MAX_DATA, DAMAGED);
        let mut name = String::new();
        for byte in take(&mut self.input, length.try_into()?)? {
            let trial = format!("{}{}", if name.is_empty() { "" } else { "a" }, char::from(byte));
            match ballast_monitor::admin::check_name(&trial) {
                Ok(()) => name.push(byte.into()),
                Err(_) => name += &format!("_{byte:02X}"),
            }
        }
        Ok(Some(name).filter(|name| !name.is_empty()))
    }
}

fn number(input: &mut impl Read) -> anyhow::Result<u64> {
    take_array(input).map(u64::from_le_bytes)
}

fn skip_record(input: &mut impl Read) -> anyhow::Result<()> {
    let length = number(input)?;
    ensure!(length <= MAX_DATA.into(), DAMAGED);
    take(input, length.try_into()?).map(drop)
}

impl<R: Read> Source for Rbd<R> {
    fn next_section(&mut self) -> anyhow::Result<Option<Section>> {
        let (left @ 1.., has_magic) = self.diffs else { return Ok(None) };
        ensure!(has_magic || take_array(&mut self.input)? == *DIFF_V2, DAMAGED);
        self.diffs = (left - 1, false);
        let mut section = Section::default();
        loop {
            match self.next_tag()? {
                b'f' => section.from = self.name()?,
                b't' => section.to = self.name()?,
                b's' => section.size = number(&mut self.input)?,
                tag => {
                    self.tag = Some(tag);
                    return Ok(Some(section));
                }
            }
        }
    }

    fn next_change(&mut self) -> anyhow::Result<Option<Change>> {
        while self.write.1 == 0 {
            let tag = self.tag.take().map_or_else(|| self.next_tag(), Ok)?;
            match tag {
                b'e' if self.diffs.0 > 0 => return Ok(None),
                b'e' => return expect_end(&mut self.input).map(|()| None),
                b'w' => self.write = (number(&mut self.input)?, number(&mut self.input)?),
                b'z' => {
                    let (offset, length) = (number(&mut self.input)?, number(&mut self.input)?);
                    return Ok(Some(Change::Zero { offset, length }));
                }
                _ => bail!(DAMAGED),
            }
        }
        let (offset, length) = (self.write.0, self.write.1.min(MAX_DATA.into()));
        self.write = (offset.saturating_add(length), self.write.1 - length);
        Ok(Some(Change::Write { offset, data: take(&mut self.input, length.try_into()?)? }))
    }
}
