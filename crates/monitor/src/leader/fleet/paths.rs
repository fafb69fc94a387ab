//! The paths that nodes and gateways have found faulty, and are going round. No verdict depends on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_map::{Peer, Time};
use ballast_wire::PathFault;

use crate::admin::NarrowPath;
use crate::leader::World;

/// A path that is in use is tried and reported again within four minutes.
const SHOWN_FOR: Duration = Duration::from_secs(300);
const KEPT_FOR_EACH: usize = 4;
const MAX_SHOWN: usize = 256;
const MAX_NAMED: usize = 3;

/// The latest few reports of each sender.
#[derive(Default)]
pub struct BadPaths(BTreeMap<(PathFault, Peer), VecDeque<(Peer, Time)>>);

impl BadPaths {
    pub fn hear(&mut self, now: Time, from: Peer, to: Peer, fault: PathFault) {
        let reports = self.0.entry((fault, from)).or_default();
        reports.retain(|(other, _)| *other != to);
        reports.push_front((to, now));
        reports.truncate(KEPT_FOR_EACH);
    }

    /// The names of each path's sender and receiver.
    fn list(&self, world: &World, fault: PathFault) -> BTreeSet<(String, String)> {
        let senders = self.0.iter().filter(|((kind, _), _)| *kind == fault);
        let all =
            senders.flat_map(|((_, from), reports)| reports.iter().map(move |it| (*from, it)));
        let fresh = all.filter(|(_, (_, heard))| world.now - *heard < SHOWN_FOR).take(MAX_SHOWN);
        let name = |peer| world.state.name_of(peer);
        fresh.map(|(from, (to, _))| (name(from), name(*to))).collect()
    }

    pub fn narrow(&self, world: &World) -> Vec<NarrowPath> {
        let paths = self.list(world, PathFault::LongPackets).into_iter();
        paths.map(|(from, to)| NarrowPath { from, to }).collect()
    }

    pub fn warnings(&self, world: &World) -> impl Iterator<Item = String> {
        let flows = places(&self.list(world, PathFault::Flow)).map(|places| {
            format!(
                "some flows lose packets {places}, so other source ports are in use. Look for a bad \
                 link in a bond, or among the switches' equal routes"
            )
        });
        let runs = places(&self.list(world, PathFault::Runs)).map(|places| {
            format!(
                "segmented runs of datagrams are lost {places}, so they are sent one by one. Turn off \
                 the sending card's offload with `ethtool -K CARD tx-udp-segmentation off`, or set \
                 `never-segment` in the sender's file"
            )
        });
        flows.into_iter().chain(runs)
    }
}

/// A few of the paths, beginning with those whose ends are most often named.
fn places(paths: &BTreeSet<(String, String)>) -> Option<String> {
    let mut counts = BTreeMap::<&str, usize>::new();
    paths
        .iter()
        .flat_map(|(from, to)| [from, to])
        .for_each(|end| *counts.entry(end).or_default() += 1);
    let mut paths = Vec::from_iter(paths);
    paths.sort_by_key(|(from, to)| {
        std::cmp::Reverse(counts[from.as_str()].max(counts[to.as_str()]))
    });
    let named = paths.iter().take(MAX_NAMED).map(|(from, to)| format!("from {from} to {to}"));
    let more =
        (paths.len() > MAX_NAMED).then(|| format!("on {} more paths", paths.len() - MAX_NAMED));
    (!paths.is_empty()).then(|| Vec::from_iter(named.chain(more)).join(", and "))
}
