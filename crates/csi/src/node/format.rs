//! Gives a blank volume a file system, all at once.
//!
//! Only a volume that has been read, and found to be blank, is formatted. A `mkfs` that was cut short would leave one
//! that is neither blank nor sound, and looks like a damaged one. So the file system is made in memory, and
//! copied. Until the rest is saved, the volume's first block holds a mark, and that block is written atomically.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::{self, Command};

use anyhow::Context;
use ballast_cast::Cast;
use rustix::fs::{MemfdFlags, SeekFrom, memfd_create, seek};
use rustix::io::Errno;

use super::{run, size_of};
use crate::capability::FileSystem;

const BLOCK: usize = 4096;
/// Every file system, partition table, array and cipher has a label this near to one of the ends.
const EDGE: usize = 1 << 20;
const MARK: &[u8] =
    b"Ballast's driver for Kubernetes was making a file system here, and had not finished.\n";

pub fn if_blank(path: &Path, file_system: FileSystem) -> anyhow::Result<()> {
    let (name, size) = (path.display(), size_of(path)?);
    // Nothing else has it mounted, and no page of it is cached from before this connection.
    let device = File::options().read(true).write(true).custom_flags(libc::O_EXCL).open(path);
    let device = device.with_context(|| format!("cannot open {name}"))?;
    if !is_blank(&device, size).with_context(|| format!("cannot read {name}"))? {
        return Ok(());
    }
    let image = File::from(memfd_create("file system", MemfdFlags::CLOEXEC)?);
    image.set_len(size)?;
    let log = format!("size={}m", (size >> 31).clamp(64, 256));
    let (program, options): (_, &[_]) = match file_system {
        // A small one would get blocks of 1 KiB, and keep them as it grows.
        FileSystem::Ext4 => {
            ("mke2fs", &["-q", "-t", "ext4", "-T", "default", "-b", "4096", "-m", "0"])
        }
        // Its log takes memory here, and could otherwise have 2 GiB.
        FileSystem::Xfs => ("mkfs.xfs", &["-q", "-s", "size=4096", "-l", &log]),
    };
    run(Command::new(program).args(options).arg(format!(
        "/proc/{}/fd/{}",
        process::id(),
        image.as_raw_fd()
    )))?;
    copy(&image, &device).with_context(|| format!("cannot write {name}"))?;
    tracing::info!(device = %name, size, "made a file system");
    Ok(())
}

fn marked_block() -> Vec<u8> {
    [MARK, &[0; BLOCK][MARK.len()..]].concat()
}

fn is_blank(device: &File, size: u64) -> anyhow::Result<bool> {
    let mut edge = vec![0; EDGE.min(size.clamped())];
    device.read_exact_at(&mut edge, 0)?;
    if edge.iter().any(|it| *it != 0) {
        return Ok(edge.starts_with(&marked_block()));
    }
    let last = size - edge.len() as u64;
    device.read_exact_at(&mut edge, last)?;
    Ok(edge.iter().all(|it| *it == 0))
}

fn copy(image: &File, device: &File) -> anyhow::Result<()> {
    device.write_all_at(&marked_block(), 0)?;
    device.sync_all()?;
    let (mut buffer, mut at) = (vec![0; EDGE], BLOCK as u64);
    loop {
        at = match seek(image, SeekFrom::Data(at)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        let piece = &mut buffer[..EDGE.min((seek(image, SeekFrom::Hole(at))? - at).clamped())];
        image.read_exact_at(piece, at)?;
        device.write_all_at(piece, at)?;
        at += piece.len() as u64;
    }
    device.sync_all()?;
    image.read_exact_at(&mut buffer[..BLOCK], 0)?;
    device.write_all_at(&buffer[..BLOCK], 0)?;
    Ok(device.sync_all()?)
}
