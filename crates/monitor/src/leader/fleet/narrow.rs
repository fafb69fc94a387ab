//! The paths that nodes and gateways have found to drop long packets. No verdict depends on them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ballast_map::{Peer, Time};

use crate::admin::NarrowPath;
use crate::leader::World;

/// A path that is in use is tried and reported again every minute.
const SHOWN_FOR: Duration = Duration::from_secs(300);
const KEPT_FOR_EACH: usize = 4;
const MAX_SHOWN: usize = 256;

/// The latest few reports of each sender.
#[derive(Default)]
pub struct NarrowPaths(BTreeMap<Peer, VecDeque<(Peer, Time)>>);

impl NarrowPaths {
    pub fn hear(&mut self, now: Time, from: Peer, to: Peer) {
        let reports = self.0.entry(from).or_default();
        reports.retain(|(other, _)| *other != to);
        reports.push_front((to, now));
        reports.truncate(KEPT_FOR_EACH);
    }

    pub fn list(&self, world: &World) -> Vec<NarrowPath> {
        let all =
            self.0.iter().flat_map(|(from, reports)| reports.iter().map(move |it| (*from, it)));
        let fresh = all.filter(|(_, (_, heard))| world.now - *heard < SHOWN_FOR).take(MAX_SHOWN);
        let name = |peer| world.state.name_of(peer);
        let paths = fresh.map(|(from, (to, _))| NarrowPath { from: name(from), to: name(*to) });
        paths.collect::<BTreeSet<_>>().into_iter().collect()
    }
}
