//! What can be found wrong before any process starts, or any disk is touched.

use std::net::TcpListener;
use std::path::Path;

use anyhow::{Context, anyhow, ensure};
use ballast_daemon::units::show_size;
use ballast_daemon::{MayFormat, open_vetted, owner, patiently};
use ballast_map::ClusterId;
use ballast_runtime::Disk;

use super::member::Member;
use crate::deploy::read_through;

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
    let (mut held, mut disks) = (Vec::new(), Vec::new());
    for node in nodes {
        if let Some(size) = node.disk_to_create() {
            ballast_daemon::check_size(size).with_context(|| node.name())?;
            continue;
        }
        let (id, format) = (Some(node.node_id()), MayFormat::by_order(force));
        held.push(open_vetted(&node.disk(), false, cluster, id, &format)?);
        disks.push(node.disk());
    }
    drop(held);
    read_through(&disks, |_| !force, "--force").into_iter().try_for_each(|it| it.map(drop))
}

/// `--disk` may follow a store that has moved, or replace a disk that has lost it, but not abandon one.
pub fn check_replacement(old: Member, new: Member, cluster: ClusterId) -> anyhow::Result<()> {
    let holds_store = |node: Member| {
        Disk::open(&node.disk(), true)
            .is_ok_and(|mut it| owner(&mut it, cluster) == Some(node.node_id()))
    };
    ensure!(
        holds_store(new) || !holds_store(old),
        "{} has its data on {}, and not on {}. Name the disks in the order of their nodes, or add \
         one with `ballast node add --disk`",
        old.name(),
        old.disk().display(),
        new.disk().display()
    );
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
