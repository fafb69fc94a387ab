//! What a run cost the cluster, by the kernel's account and by its own.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::Neighbours;
use crate::cluster::{Cluster, Status, Usage};

/// What a run cost the cluster.
#[derive(Debug, Default, Serialize)]
pub struct Observed {
    /// Over all the daemons on this machine.
    pub cores: f64,
    /// The same, for each kind of daemon.
    pub cores_by_role: BTreeMap<String, f64>,
    /// Requests answered for each second of the daemons' processor time.
    pub requests_per_core: f64,
    /// The daemons' memory.
    pub resident_bytes: u64,
    /// What other programs took of the same processors.
    pub neighbours: Neighbours,
    /// In the healthy window, if there was an incident.
    pub neighbours_before: Option<Neighbours>,
    /// The rest comes from `status`, which is polled only when there is an incident. It covers the
    /// time from the onset on, apart from this, which covers the healthy time too.
    pub times_sidelined: BTreeMap<String, u64>,
    /// The first poll to show a node sidelined, so an upper bound.
    pub sidelined_after_s: Option<f64>,
    /// For how long any group had fewer than three live copies.
    pub degraded_s: f64,
    /// How much repair copied.
    pub bytes_copied: u64,
    /// When the cluster, having been otherwise, became clean for the rest of the run.
    pub clean_after_s: Option<f64>,
    /// Every poll of the status.
    pub polls: Vec<Poll>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Poll {
    pub at_s: f64,
    pub unclean: u64,
    pub degraded: u64,
    pub stalled: u64,
    pub bytes_copied: u64,
}

/// Each live daemon's role and usage, by pid.
pub struct Meter(BTreeMap<i32, (String, Usage)>);

impl Meter {
    pub fn read(cluster: &Cluster) -> Self {
        let processes = cluster.processes().into_iter();
        Self(processes.filter_map(|it| Some((it.pid, (it.role, Usage::of(it.pid)?)))).collect())
    }
}

impl Observed {
    pub(crate) fn count_usage(&mut self, before: &Meter, after: &Meter, seconds: f64, rate: f64) {
        for (pid, (role, usage)) in &after.0 {
            let earlier = before.0.get(pid).map_or(0.0, |(_, usage)| usage.cpu_seconds);
            let cores = (usage.cpu_seconds - earlier) / seconds;
            *self.cores_by_role.entry(role.clone()).or_default() += cores;
            self.cores += cores;
            self.resident_bytes += usage.resident_bytes;
        }
        self.requests_per_core = rate / self.cores;
    }

    pub(super) fn count_statuses(&mut self, statuses: &[(Duration, Status)], onset: Duration) {
        let (Some((_, first)), Some((_, last))) = (statuses.first(), statuses.last()) else {
            return;
        };
        for node in &last.nodes {
            let before = first.nodes.iter().find(|it| it.name == node.name);
            let times = node.times_sidelined - before.map_or(0, |it| it.times_sidelined);
            self.times_sidelined.extend((times > 0).then(|| (node.name.clone(), times)));
        }
        let during = &statuses[statuses.partition_point(|(at, _)| *at < onset).saturating_sub(1)..];
        let since_onset = |at: &Duration| at.saturating_sub(onset).as_secs_f64();
        let sidelines = |status: &Status| status.nodes.iter().any(|it| it.state == "sidelined");
        self.sidelined_after_s =
            during.iter().find(|it| sidelines(&it.1)).map(|it| since_onset(&it.0));
        let degraded = during.windows(2).filter(|pair| pair[0].1.groups.degraded > 0);
        self.degraded_s = degraded.map(|pair| (pair[1].0 - pair[0].0).as_secs_f64()).sum();
        self.bytes_copied = last.bytes_copied.saturating_sub(during[0].1.bytes_copied);
        let unclean = during.iter().rposition(|(_, status)| !status.is_clean());
        self.clean_after_s = unclean.and_then(|at| during.get(at + 1)).map(|it| since_onset(&it.0));
        self.polls = statuses.iter().map(|(at, status)| Poll::new(*at, status)).collect();
    }
}

impl Poll {
    fn new(at: Duration, Status { groups, bytes_copied, .. }: &Status) -> Self {
        Self {
            at_s: at.as_secs_f64(),
            unclean: groups.total - groups.clean,
            degraded: groups.degraded,
            stalled: groups.stalled,
            bytes_copied: *bytes_copied,
        }
    }
}
