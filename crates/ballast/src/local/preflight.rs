//! What can be found wrong before any process starts, or any disk is touched.

use std::net::TcpListener;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use ballast_cast::Cast;
use ballast_daemon::units::show_size;
use ballast_daemon::{open_vetted, patiently};
use ballast_map::{ClusterId, NodeId};

use super::member::Member;

pub fn check_ports(member: Member) -> anyhow::Result<()> {
    member.listens_on().into_iter().try_for_each(|address| {
        patiently(|| TcpListener::bind(address)).map(drop).map_err(|error| {
            anyhow!(
                "{} cannot listen on {address}: {error}. Is another cluster running? \
                 --nbd-port and --any-ports choose other ports",
                member.name()
            )
        })
    })
}

pub fn check_disks<'a>(
    nodes: impl Iterator<Item = &'a Member<'a>>,
    cluster: ClusterId,
    force: bool,
) -> anyhow::Result<()> {
    // Each stays locked until all are checked, so that one named twice shows as in use.
    let mut held = Vec::new();
    for node in nodes {
        if let Some(size) = node.disk_to_create() {
            ballast_daemon::check_size(size).with_context(|| node.name())?;
            continue;
        }
        held.push(open_vetted(
            &node.disk(),
            false,
            Some((cluster, NodeId(node.number().clamped::<u32>()))),
            force,
        )?);
    }
    Ok(())
}

/// Running out of room half way through would leave the machine's file system full.
pub fn check_room(dir: &Path, needed: u64) -> anyhow::Result<()> {
    let file_system = rustix::fs::statvfs(dir)?;
    let free = file_system.f_bavail.saturating_mul(file_system.f_frsize);
    ensure!(
        needed <= free,
        "the new disks need {}, and {} has {} free; pass --sparse, or a smaller --disk-size",
        show_size(needed),
        dir.display(),
        show_size(free)
    );
    Ok(())
}
