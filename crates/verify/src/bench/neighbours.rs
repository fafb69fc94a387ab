//! What others took of the processors that a run had, so that their harm is not put down to it.
//!
//! This only describes a run. No figure is adjusted by it, and no run is excused.

use std::collections::BTreeSet;
use std::fs;
use std::time::Instant;

use ballast_cast::Cast;
use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::Serialize;

use crate::cluster::{Cluster, Usage};

/// In cores, over some period.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Neighbours {
    /// Used by programs other than the cluster, its disks and the generator.
    pub programs: f64,
    /// Wanted by this virtual machine, and withheld by its host.
    pub stolen: f64,
}

/// Processor seconds so far.
pub struct Census {
    at: Instant,
    busy: f64,
    stolen: f64,
    ours: f64,
}

impl Census {
    pub fn take(cluster: &Cluster) -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let [busy, stolen] = ticks(&fs::read_to_string("/proc/stat").unwrap_or_default(), &allowed)
            .map(|ticks| ticks as f64 / clock_ticks_per_second() as f64);
        Self { at: Instant::now(), busy, stolen, ours: our_seconds(cluster) }
    }

    pub fn since(&self, earlier: &Self) -> Neighbours {
        let seconds = (self.at - earlier.at).as_secs_f64();
        let others = (self.busy - earlier.busy) - (self.ours - earlier.ours);
        let stolen = self.stolen - earlier.stolen;
        Neighbours { programs: others.max(0.0) / seconds, stolen: stolen / seconds }
    }
}

/// The daemons' process groups also hold their parent and the disks' servers.
fn our_seconds(cluster: &Cluster) -> f64 {
    let daemons = cluster.processes().into_iter().filter_map(|it| Usage::of(it.pid));
    let groups: BTreeSet<_> = daemons.map(|usage| usage.process_group).collect();
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let usages = pids.filter_map(|pid| Some((pid, Usage::of(pid)?)));
    usages
        .filter(|(pid, it)| {
            (*pid).exact::<u32>() == std::process::id() || groups.contains(&it.process_group)
        })
        .map(|(_, usage)| usage.cpu_seconds + usage.childrens_seconds)
        .sum()
}

/// The busy and the stolen ticks of the `allowed` processors, from the text of `/proc/stat`.
fn ticks(stat: &str, allowed: &CpuSet) -> [u64; 2] {
    let of_processor = |line: &str| {
        let mut words = line.split_whitespace();
        let number: usize = words.next()?.strip_prefix("cpu")?.parse().ok()?;
        let counts: Vec<u64> = words.map_while(|word| word.parse().ok()).collect();
        let [user, nice, system, _, _, irq, softirq, stolen] = *counts.first_chunk()?;
        let is_ours = number < CpuSet::MAX_CPU && allowed.is_set(number);
        is_ours.then_some([user + nice + system + irq + softirq, stolen])
    };
    stat.lines().filter_map(of_processor).fold([0, 0], |a, b| [a[0] + b[0], a[1] + b[1]])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_processors_that_the_run_may_use_count() {
        let stat = "cpu  9 9 9 9 9 9 9 9\ncpu0 7 7 7 7 7 7 7 7\ncpu1 1 2 3 90 80 4 5 6 0\nctxt 5";
        let mut allowed = CpuSet::new();
        allowed.set(1);
        assert_eq!(ticks(stat, &allowed), [15, 6]);
    }
}
