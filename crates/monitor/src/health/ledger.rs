//! Delays to real work that probes do not show: a lossy link, some slow operations, one bad path.
//!
//! A probe is not the work, so a good one excuses nothing. Each node has an account of the time for
//! which somebody has been kept waiting by it. When that runs over, the blame goes to the least thing
//! that explains it: the one path that carried most of the delay, or else the node. The node is never
//! blamed for what one accuser alone has said, so an accuser that is sick, or lies, only moves primaries.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_map::{NodeId, Peer, Time};

use super::fade;
use crate::state::State;

const MEMORY: Duration = Duration::from_secs(3);
/// An account runs over at this or at the time of so many entries, plus four times the median node's.
const LIMIT: Duration = Duration::from_millis(100);
const ACKS: u32 = 100;
/// Less than this is forgotten.
const TRIFLE: Duration = Duration::from_micros(100);
/// How often one accuser may start a probe, and how many it may start at once.
const PROBE_GAP: Duration = Duration::from_millis(16);
const PROBE_BURST: u32 = 16;

/// The most that an account may hold, where the median node's holds `usual`, and an entry usually
/// takes `ack`. Slower hardware has longer hiccups, and its tenants feel them less.
pub fn limit(usual: Duration, ack: Duration) -> Duration {
    LIMIT.max(ack * ACKS) + usual * 4
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Culprit {
    Node,
    /// The path from this accuser.
    Path(Peer),
}

/// The delay that one node has lately caused.
#[derive(Default)]
pub struct Account {
    by_accuser: BTreeMap<Peer, Duration>,
    /// A moment counts once here, however many waited through it.
    total: Duration,
    counted_until: Time,
}

impl Account {
    /// Returns what was charged.
    pub fn charge(&mut self, now: Time, accuser: Peer, overdue: Duration) -> Duration {
        let charged = overdue.min(MEMORY);
        let uncounted = charged.min(now - self.counted_until);
        self.counted_until = self.counted_until.max(now - charged) + uncounted;
        self.total += uncounted;
        *self.by_accuser.entry(accuser).or_default() += charged;
        charged
    }

    /// What the account of `node` holds without its loudest accuser. Its own word always counts.
    pub fn corroborated(&self, state: &State, node: NodeId) -> Duration {
        let mut by_source = BTreeMap::<_, Duration>::new();
        for (accuser, charged) in self.accusers().filter(|(it, _)| *it != Peer::Node(node)) {
            *by_source.entry(Source::of(state, accuser)).or_default() += charged;
        }
        self.total.min(self.sum() - by_source.into_values().max().unwrap_or_default())
    }

    fn sum(&self) -> Duration {
        self.by_accuser.values().sum()
    }

    pub fn accusers(&self) -> impl Iterator<Item = (Peer, Duration)> {
        self.by_accuser.iter().map(|(accuser, charged)| (*accuser, *charged))
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.total = fade(self.total, elapsed, MEMORY);
        self.by_accuser.retain(|_, charged| {
            *charged = fade(*charged, elapsed, MEMORY);
            *charged >= TRIFLE
        });
    }

    /// If the account of `node` has run over, says who is to blame, and wipes out that part of it.
    pub fn settle(
        &mut self,
        state: &State,
        node: NodeId,
        limit: Duration,
        accusers: &Accusers,
    ) -> Option<Culprit> {
        if self.total <= limit {
            return None;
        }
        if self.corroborated(state, node) > limit {
            *self = Self::default();
            return Some(Culprit::Node);
        }
        // An accuser that finds many nodes slow is itself the cause.
        let others = self.accusers().filter(|(accuser, _)| *accuser != Peer::Node(node));
        let (accuser, charged) = others.max_by_key(|(_, charged)| *charged)?;
        let stands_out =
            charged > limit && charged * 3 > accusers.total(accuser).max(self.sum() * 2);
        stands_out.then(|| {
            self.by_accuser.remove(&accuser);
            self.total = self.total.saturating_sub(charged);
            Culprit::Path(accuser)
        })
    }
}

/// Accusers that may share one fault, or one liar.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Source<'a> {
    Domain(&'a str),
    Gateway(u32),
    Unknown,
}

impl<'a> Source<'a> {
    fn of(state: &'a State, accuser: Peer) -> Self {
        match accuser {
            Peer::Gateway(gateway) => Self::Gateway(gateway.number),
            Peer::Node(node) if let Some(node) = state.nodes.get(&node) => {
                Self::Domain(state.domain_of(node))
            }
            _ => Self::Unknown,
        }
    }
}

/// What each accuser has lately asked of the leader.
#[derive(Default)]
pub struct Accusers(BTreeMap<Peer, Accuser>);

#[derive(Default)]
struct Accuser {
    /// To all nodes together.
    charged: Duration,
    /// [`PROBE_GAP`] for each probe that it has started, less the time that has passed.
    probes: Duration,
}

impl Accusers {
    pub fn charge(&mut self, accuser: Peer, charged: Duration) {
        self.0.entry(accuser).or_default().charged += charged;
    }

    pub fn may_start_probe(&mut self, accuser: Peer) -> bool {
        let probes = &mut self.0.entry(accuser).or_default().probes;
        let is_allowed = *probes < PROBE_GAP * PROBE_BURST;
        if is_allowed {
            *probes += PROBE_GAP;
        }
        is_allowed
    }

    pub fn fade(&mut self, elapsed: Duration) {
        self.0.retain(|_, accuser| {
            accuser.charged = fade(accuser.charged, elapsed, MEMORY);
            accuser.probes = accuser.probes.saturating_sub(elapsed);
            accuser.charged.max(accuser.probes) >= TRIFLE
        });
    }

    fn total(&self, accuser: Peer) -> Duration {
        self.0.get(&accuser).map_or(Duration::ZERO, |accuser| accuser.charged)
    }
}
