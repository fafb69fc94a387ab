//! Serves a file as a disk that can be made slow, stalled or faulty. See [`ballast_verify::fault_disk`].

use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;

/// Serve FILE as MOUNT/disk, and take orders written to MOUNT/ctl, until MOUNT is unmounted
#[derive(Parser)]
#[command(after_help = ballast_verify::fault_disk::ORDERS)]
struct Arguments {
    file: PathBuf,
    mount: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let Arguments { file, mount } = Arguments::parse();
    ballast_verify::fault_disk::serve(&file, &mount)
        .with_context(|| format!("cannot serve {} at {}", file.display(), mount.display()))
}
