//! Streams that others write: raw images, and what Ceph's `rbd export` and `rbd export-diff` do.
//!
//! None of them has a checksum, so only damage to their structure can be found.

use std::io::Read;

use anyhow::{bail, ensure};
use ballast_monitor::admin::{MAX_NAME, check_name};
use crc_fast::{CrcAlgorithm, checksum};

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

    fn name(&mut self) -> anyhow::Result<Option<String>> {
        let length = u32::from_le_bytes(take_array(&mut self.input)?);
        ensure!(length <= MAX_DATA, DAMAGED);
        let name = take(&mut self.input, length.try_into()?)?;
        Ok((!name.is_empty()).then(|| our_name_for(&name)))
    }
}

/// Ceph allows names that we do not. Such a one always becomes the same name of ours, so a diff finds
/// its base. A checksum keeps apart those that differ only in what was replaced.
fn our_name_for(name: &[u8]) -> String {
    let text = String::from_utf8_lossy(name);
    if check_name(&text).is_ok() {
        return text.into_owned();
    }
    let suffix = format!("-{:08x}", checksum(CrcAlgorithm::Crc32Iscsi, name));
    let plain = text.chars().enumerate().map(|(at, letter)| {
        let is_allowed = letter.is_ascii_alphanumeric() || at > 0 && matches!(letter, '.' | '-');
        if is_allowed { letter } else { '_' }
    });
    plain.take(MAX_NAME - suffix.len()).chain(suffix.chars()).collect()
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_of_cephs_names_becomes_a_valid_one_of_its_own() {
        let theirs: [&[u8]; 9] =
            [b"a_b", b"a:b", b"a b", b"-", b".a", b"\xff", b"\xfe", &[b'a'; 200], &[b'a'; 201]];
        let ours = theirs.map(our_name_for);
        ours.iter().for_each(|name| check_name(name).unwrap());
        assert_eq!((ours[0].as_str(), BTreeSet::from_iter(&ours).len()), ("a_b", theirs.len()));
    }
}
