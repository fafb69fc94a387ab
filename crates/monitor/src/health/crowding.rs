//! Telling a machine whose link is full from one whose link is sick.
//!
//! The nodes of a failure domain share a link, and when that is full each of them gets *less* done,
//! so none looks busy. What shows it is that they turned late together, as the cluster's load rose.
//! A link that turns bad under a load that it had been carrying has no such excuse.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ballast_map::{NodeId, Time};

use super::series::fade;
use crate::state::State;

/// Over how long the cluster's demand is taken: as it is now, and as it usually is.
const PRESENT: Duration = Duration::from_secs(1);
const USUAL: Duration = Duration::from_secs(2);
/// Lateness is known only once the answers come, so the usual demand is taken from this long before.
const LAG: Duration = Duration::from_secs(3);
const RISE: f64 = 1.4;
/// How long the first late node of a domain is given for another to join it.
const ALONE: Duration = Duration::from_secs(3);
/// A domain's trouble is over when none of its nodes has been late for this long.
const OVER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Crowding {
    reviewed: Time,
    present: f64,
    usual: f64,
    /// What those were at each review of the last `LAG`.
    earlier: VecDeque<(Time, f64, f64)>,
    troubles: BTreeMap<String, Trouble>,
}

struct Trouble {
    since: Time,
    /// The cluster's usual demand until then.
    carried: f64,
    /// The highest since, fading. While tenants are held up here they ask little of the other nodes.
    highest: f64,
    has_neighbours: bool,
    /// When each node was last late.
    late: BTreeMap<NodeId, Time>,
}

impl Crowding {
    /// `demand` is that on all nodes together.
    pub fn review(&mut self, now: Time, state: &State, demand: f64, late: &[NodeId]) {
        for &node in late {
            let domain = state.domain_of(&state.nodes[&node]);
            let trouble = self.troubles.entry(domain.into()).or_insert_with(|| Trouble {
                since: now,
                carried: self.earlier.front().map_or(0.0, |(.., usual)| *usual),
                highest: self.earlier.iter().map(|(_, present, _)| *present).fold(0.0, f64::max),
                has_neighbours: state
                    .nodes
                    .values()
                    .filter(|it| state.domain_of(it) == domain)
                    .count()
                    > 1,
                late: BTreeMap::new(),
            });
            trouble.late.insert(node, now);
        }
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        self.troubles.retain(|_, trouble| {
            trouble.highest = (trouble.highest * fade(elapsed, OVER)).max(self.present);
            trouble.late.retain(|_, at| now - *at < OVER);
            !trouble.late.is_empty()
        });
        for (mean, span) in [(&mut self.present, PRESENT), (&mut self.usual, USUAL)] {
            *mean = demand + (*mean - demand) * fade(elapsed, span);
        }
        self.earlier.retain(|(at, ..)| now - *at < LAG);
        self.earlier.push_back((now, self.present, self.usual));
    }

    /// Whether load explains the node's slow links.
    pub fn excuses(&self, now: Time, state: &State, node: NodeId) -> bool {
        let trouble = state.nodes.get(&node).and_then(|it| self.troubles.get(state.domain_of(it)));
        trouble.is_some_and(|it| {
            let is_shared = it.late.len() > 1 || it.has_neighbours && now - it.since < ALONE;
            is_shared && it.highest > it.carried * RISE
        })
    }
}
