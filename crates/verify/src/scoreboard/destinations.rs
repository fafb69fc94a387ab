//! How fast each node fills that a rebuild has given a big group.
//!
//! The rate of a whole rebuild says little, since it grows with the number of nodes that share it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use super::figures::MIB;
use crate::bench::Control;
use crate::cluster::Cluster;

const GAP: Duration = Duration::from_millis(200);
/// A node's journal comes and goes, so it counts as full a little short of the most that it held.
const NEARLY: f64 = 0.97;

/// For each node, the seconds into the run and the bytes that it then held.
#[derive(Default)]
pub struct Fillings(BTreeMap<String, Vec<(f64, f64)>>);

impl Fillings {
    /// Asks `status` until `over` is set.
    pub fn watch(cluster: &Cluster, control: &Control, over: &AtomicBool) -> Self {
        let mut fillings = Self::default();
        while !over.load(Relaxed) {
            for node in cluster.status().into_iter().flat_map(|status| status.nodes) {
                let held = (control.elapsed().as_secs_f64(), node.used_bytes as f64);
                fillings.0.entry(node.name).or_default().push(held);
            }
            thread::sleep(GAP);
        }
        fillings
    }

    /// The MiB a second that a node gained from `start_s`, until it was full or else to the end.
    /// It is not full while it has gained under `owed` bytes.
    pub fn rate(&self, node: &str, start_s: f64, owed: f64) -> Option<f64> {
        let all = self.0.get(node)?;
        let held = &all[all.partition_point(|it| it.0 < start_s).saturating_sub(1)..];
        let gained = |it: &(f64, f64)| it.1 - held[0].1;
        let enough = NEARLY * held.iter().map(gained).fold(owed, f64::max);
        let end = held.iter().find(|it| gained(it) >= enough).or(held.last())?;
        Some(gained(end) / MIB / (end.0 - start_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_standstill_counts_against_a_destination_unless_it_is_full() {
        let held = [(0.0, 50.0), (2.0, 50.0), (3.0, 250.0), (4.0, 450.0), (10.0, 450.0)];
        let held = held.map(|(at, mib)| (at, mib * MIB)).into();
        let fillings = Fillings([("a".into(), held)].into());
        assert_eq!(fillings.rate("a", 2.0, 400.0 * MIB), Some(200.0));
        assert_eq!(fillings.rate("a", 2.0, 800.0 * MIB), Some(50.0));
    }
}
