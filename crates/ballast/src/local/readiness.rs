//! When a cluster that is starting counts as serving.
//!
//! A new cluster must be whole. One that comes back may have lost a disk or two for good, and is
//! announced as it is once it has stopped getting better.

use std::io::Read;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use ballast_monitor::admin::{MonitorStatus, NodeCondition, Status};

/// How long to wait for stragglers once every group serves, and once only some do.
const GRACE: Duration = Duration::from_secs(2);
const LONG_GRACE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    pub nodes_up: usize,
    pub groups: u32,
    pub stalled: u32,
    /// Every group is clean, and every monitor votes.
    pub settled: bool,
}

impl Progress {
    pub fn of(status: &Status) -> Self {
        let monitors_up = status.monitors.iter().all(MonitorStatus::votes);
        Self {
            nodes_up: status.nodes.iter().filter(|node| node.state == NodeCondition::Up).count(),
            groups: status.groups.total,
            stalled: status.groups.stalled,
            settled: monitors_up && status.groups.clean == status.groups.total,
        }
    }

    pub fn is_enough(&self, nodes: usize, founded: bool, unchanged_for: Duration) -> bool {
        let patience = match self.stalled {
            _ if self.stalled == self.groups => return false,
            0 if self.settled && self.nodes_up >= nodes => return true,
            0 if founded => GRACE,
            _ => LONG_GRACE,
        };
        unchanged_for >= patience
    }
}

pub fn greets(nbd: SocketAddr) -> bool {
    let patience = Duration::from_secs(1);
    let mut magic = [0; 8];
    let greeting = TcpStream::connect_timeout(&nbd, patience).and_then(|mut stream| {
        stream.set_read_timeout(Some(patience))?;
        stream.read_exact(&mut magic)
    });
    greeting.is_ok() && magic == *b"NBDMAGIC"
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: Progress = Progress { nodes_up: 6, groups: 256, stalled: 0, settled: true };

    #[test]
    fn only_a_whole_cluster_is_announced_at_once() {
        assert!(WHOLE.is_enough(6, false, Duration::ZERO));
        let short = Progress { nodes_up: 5, settled: false, ..WHOLE };
        assert!(!short.is_enough(6, true, Duration::ZERO));
        assert!(short.is_enough(6, true, GRACE));
        assert!(!short.is_enough(6, false, GRACE));
    }

    #[test]
    fn a_cluster_that_serves_nothing_is_never_announced() {
        assert!(!Progress::default().is_enough(0, true, Duration::MAX));
        assert!(!Progress { stalled: 256, ..WHOLE }.is_enough(6, true, Duration::MAX));
        assert!(Progress { stalled: 9, ..WHOLE }.is_enough(6, true, LONG_GRACE));
    }
}
