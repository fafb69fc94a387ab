//! What can be found wrong before any process starts, or any disk is touched.

use std::net::TcpListener;

use anyhow::anyhow;
use ballast_map::{ClusterId, NodeId};

use super::member::Member;
use crate::daemon::{open_vetted, patiently};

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
    for node in nodes.filter(|node| node.is_disk_given() || node.disk().exists()) {
        held.push(open_vetted(&node.disk(), Some((cluster, NodeId(node.number() as u32))), force)?);
    }
    Ok(())
}
