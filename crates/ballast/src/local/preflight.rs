//! What can be found wrong before any process starts, or any disk is touched.

use std::net::TcpListener;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use ballast_map::ClusterId;

use super::member::Member;

/// The kernel frees a killed process's ports and locks a moment after the process is gone.
const LINGER: Duration = Duration::from_secs(2);

pub fn patiently<T, E>(mut attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + LINGER;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}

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
    mut nodes: impl Iterator<Item = &'a Member<'a>>,
    _cluster: ClusterId,
    _force: bool,
) -> anyhow::Result<()> {
    nodes.try_for_each(|node| {
        let disk = node.disk();
        disk.metadata().map(drop).with_context(|| format!("cannot use {}", disk.display()))
    })
}
