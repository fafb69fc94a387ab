//! Keeps clients from taking the gateway's last descriptors.
//!
//! Each lane needs one to reach a node or a monitor again after that has restarted. So new clients wait in
//! the listening sockets while few are left, and the monitors are told.

use std::time::Duration;
use std::{fs, io};

use rustix::process::{Resource, getrlimit};

use super::lanes::Lanes;

/// One in so many is kept back.
const RESERVE: u64 = 4;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Whether the gateway must accept no client for now.
fn are_short() -> bool {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return false };
    let most = limit - limit / RESERVE;
    // To count them takes long if there are many, and the size of their table is a bound.
    let count = || -> io::Result<u64> {
        let status = fs::read_to_string("/proc/self/status")?;
        match status.lines().find_map(|it| it.strip_prefix("FDSize:")?.trim().parse().ok()) {
            Some(bound) if bound < most => Ok(bound),
            _ => Ok(fs::read_dir("/proc/self/fd")?.count() as u64),
        }
    };
    count().map_or_else(|error| error.raw_os_error() == Some(libc::EMFILE), |it| it >= most)
}

/// Never returns.
pub async fn report_shortages(lanes: &Lanes) {
    let mut was_short = false;
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let is_short = are_short();
        if is_short {
            lanes.ask_all(|lane, _| lane.gateway.report_lack_of_descriptors()).await;
        }
        if !std::mem::replace(&mut was_short, is_short) && is_short {
            tracing::error!("new clients must wait, so raise the gateway's limit of open files");
        }
    }
}

/// Returns once a client may be accepted.
pub async fn await_enough() {
    while are_short() {
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
