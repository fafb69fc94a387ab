//! Snapshots as streams of bytes, for backups and for moving disks between clusters.
//!
//! A stream is one or more [`Section`]s, each followed by its [`Change`]s. Ours is in `stream`, and
//! `foreign` reads Ceph's and raw images. The data goes through a gateway, as a guest's would.

mod container;
mod contents;
mod export;
mod foreign;
mod import;
mod stream;

use std::io::{self, Read};
use std::time::Duration;

use anyhow::{Context, bail};
use ballast_verify::nbd::{Connection, Reply};
pub use container::{Container, TAIL, check_tail};
pub use export::export;
pub use import::{Format, import};
use serde::{Deserialize, Serialize};

/// The most data in one change, and in one request.
const MAX_DATA: u32 = 1 << 20;
/// How many requests are under way at once.
const WINDOW: usize = 16;

/// How an increment's base is told from other snapshots.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Match {
    /// By its name and all that it holds, which has to be read.
    Contents,
    /// By its name alone.
    Name,
}

/// What takes a volume from one snapshot to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Section {
    /// The snapshot that it builds on. Without one it begins from zeroes.
    from: Option<String>,
    /// The [`contents::digest`] of that snapshot. Ceph's streams have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    base: Option<String>,
    /// The snapshot that it makes.
    to: Option<String>,
    /// Of the volume, afterwards.
    size: u64,
    /// When that snapshot was taken. The streams of Ceph and of release 0.4 do not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unix_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Change {
    Write { offset: u64, data: Vec<u8> },
    Zero { offset: u64, length: u64 },
}

/// A stream that is being read.
trait Source {
    /// Nothing at the end of the stream.
    fn next_section(&mut self) -> anyhow::Result<Option<Section>>;

    /// Nothing at the end of the section, which is then known to be whole.
    fn next_change(&mut self) -> anyhow::Result<Option<Change>>;
}

fn take(input: &mut impl Read, length: usize) -> anyhow::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    match input.read_exact(&mut bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
            bail!("the stream is cut short")
        }
        result => result.map(|()| bytes).context("cannot read the stream"),
    }
}

fn take_array<const N: usize>(input: &mut impl Read) -> anyhow::Result<[u8; N]> {
    Ok(take(input, N)?.try_into().expect("that many were taken"))
}

fn expect_end(input: &mut impl Read) -> anyhow::Result<()> {
    if input.read(&mut [0]).context("cannot read the stream")? > 0 {
        bail!("the stream goes on past its end");
    }
    Ok(())
}

/// Sends what is queued, and hands over the answers that come within a moment.
pub fn pump<T>(
    connection: &mut Connection<T>,
    mut handle: impl FnMut(T, &[u8]),
) -> anyhow::Result<()> {
    let mut failure = None;
    connection.send()?;
    connection.wait(Duration::from_secs(1))?;
    connection.receive(|tag, reply: Reply| match reply {
        Ok(data) => handle(tag, data),
        Err(number) => failure = Some(number),
    })?;
    match failure.map(u32::cast_signed) {
        None => Ok(()),
        Some(libc::ENOSPC) => bail!("the cluster is full"),
        Some(number) => bail!("the gateway answered: {}", io::Error::from_raw_os_error(number)),
    }
}

/// Cuts `data`, which lies at `offset`, into writes and runs of whole blocks of zeroes.
fn sift(offset: u64, data: &[u8]) -> Vec<Change> {
    let blocks: Vec<_> =
        data.chunks(ballast_map::BLOCK_SIZE).map(|it| (is_zeroes(it), it)).collect();
    let mut next = offset;
    let runs = blocks.chunk_by(|a, b| a.0 == b.0).map(|run| {
        let (offset, length) = (next, run.iter().map(|(_, block)| block.len() as u64).sum());
        next += length;
        if run[0].0 {
            return Change::Zero { offset, length };
        }
        Change::Write {
            offset,
            data: run.iter().map(|(_, block)| *block).collect::<Vec<_>>().concat(),
        }
    });
    runs.collect()
}

fn is_zeroes(block: &[u8]) -> bool {
    block == &[0; ballast_map::BLOCK_SIZE][..block.len()]
}
