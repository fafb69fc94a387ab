//! Whether a node that lags is worth a leave.
//!
//! Every process pays for a leave, and each of the node's groups peers twice. On a busy node that spares
//! thousands of writes. On a quiet one it spares about one, and makes others late. So a node with a strong
//! [`Claim`] draws on a budget that the fleet's work fills. Any other has only a small one, which a lone fault finds full.
//!
//! A leave also costs each of those groups a copy. That is not worth it for a node whose packets are only a
//! little late for a while, as those of virtual machines often are.

use std::time::Duration;

use arrayvec::ArrayVec;
use ballast_cast::Cast;
use ballast_map::{Map, NodeId, NodeState, Peer, Time};
use ballast_wire::{Budget, Price};

const SEVERAL: usize = 4;
const LONG_WAIT: Duration = Duration::from_millis(200);
/// A node is only a little late unless a write waits for it alone for so many usual acknowledgements.
/// It gets a leave for that only once it has been so for this long.
const A_LITTLE: (u32, Duration) = (8, Duration::from_secs(1));
/// An idle fleet of 2,500 processes can afford a leave once in five seconds.
const COST_FOR_EACH_PROCESS: Duration = Duration::from_millis(2);
/// Its disks earn one more with 20,000 operations, which is 200 a second at the target's load.
const EARNED_BY_OPERATION: Duration = Duration::from_micros(250);
const SAVINGS: Duration = Duration::from_secs(10);
/// So many strong claims can be met together: those of a whole host.
const BURST: u32 = 24;
/// The leader sends so many pings for leaves that may not be needed, whatever the size of the fleet.
const EARLY_PING: Price = Price::one_in(Duration::from_micros(200), 2500);

#[derive(Clone, Copy, PartialEq)]
enum Claim {
    /// Few wait for the node, and not for long.
    Weak,
    /// Several do, or it has been slow for long.
    Strong,
    /// It has answered nothing for long. Or else the leave frees primaries that have consented, or is
    /// of a sidelined node, which acts in few groups.
    Certain,
}

/// The case for one node's leave.
#[derive(Default)]
pub struct Case {
    /// The last few that have been kept waiting, and when. The latest is last.
    accusers: ArrayVec<(Peer, Time), SEVERAL>,
    /// Since when it has lagged, and if it is stuck, when its probe was sent.
    lags_since: Option<Time>,
    silent_since: Option<Time>,
    /// When a leave was last paid for. The roll call may hold it back for a while.
    paid: Option<Time>,
    /// The longest that a write has lately waited for it alone, and when that was.
    straggled: (Duration, Time),
}

impl Case {
    /// The lanes of one gateway count once.
    pub fn hear(&mut self, now: Time, accuser: Peer) {
        let accuser = accuser.credential();
        self.accusers.retain(|(other, _)| *other != accuser);
        if self.accusers.is_full() {
            self.accusers.remove(0);
        }
        self.accusers.push((accuser, now));
    }

    /// Takes whether the node `lags`, and when the probe was sent that it has yet to answer.
    pub fn follow(&mut self, now: Time, lags: bool, asked: Option<Time>) {
        self.lags_since = lags.then(|| self.lags_since.unwrap_or(now));
        self.silent_since = asked.filter(|_| lags);
    }

    pub fn hear_straggled(&mut self, now: Time, waited: Duration) {
        if waited >= self.straggled.0 || now - self.straggled.1 >= A_LITTLE.1 {
            self.straggled = (waited, now);
        }
    }

    /// Whether it has not been late for long, nor by much, where an entry usually takes `ack`.
    pub fn is_slight(&self, now: Time, ack: Duration) -> bool {
        let (waited, at) = self.straggled;
        (waited < ack * A_LITTLE.0 || now - at >= A_LITTLE.1)
            && self.lags_since.is_some_and(|since| now - since < A_LITTLE.1)
    }

    pub fn has_several_accusers(&self, now: Time) -> bool {
        self.accusers.is_full() && now - self.accusers[0].1 < LONG_WAIT
    }

    fn claim(&self, now: Time, map: &Map, node: NodeId) -> Claim {
        let is_long = |since: Option<Time>| since.is_some_and(|since| now - since >= LONG_WAIT);
        if is_long(self.silent_since) || map.is_lagging(node) || map.state_of(node) != NodeState::Up
        {
            Claim::Certain
        } else if is_long(self.lags_since) || self.has_several_accusers(now) {
            Claim::Strong
        } else {
            Claim::Weak
        }
    }

    fn is_paid(&self, now: Time) -> bool {
        self.paid.is_some_and(|paid| now - paid < LONG_WAIT)
    }
}

/// What the fleet can still spend on leaves.
#[derive(Clone, Default)]
pub struct Purse {
    for_any: Budget,
    for_the_strong: Budget,
    early_calls: Budget,
}

impl Purse {
    /// The median node has done `load` operations a second, for so long.
    pub fn earn(&mut self, map: &Map, load: u32, elapsed: Duration) {
        let work = f64::from(load) * map.nodes.len() as f64 * elapsed.as_secs_f64();
        self.for_the_strong.earn(EARNED_BY_OPERATION.mul_f64(work));
    }

    /// Whether `node`, which lags, may have a leave.
    pub fn pays_for_leave(&mut self, now: Time, map: &Map, node: NodeId, case: &mut Case) -> bool {
        if !case.is_paid(now) && self.take(now, map, case.claim(now, map, node)) {
            case.paid = Some(now);
        }
        case.is_paid(now)
    }

    /// Whether the roll may be called for `node` before it lags. That saves a round trip if it does.
    pub fn pays_for_early_call(&mut self, now: Time, map: &Map, node: NodeId, case: &Case) -> bool {
        let pings = map.nodes.len().min(2 * map.groups_of(node).len()).clamped::<u32>();
        self.clone().take(now, map, case.claim(now, map, node))
            && self.early_calls.take(now, Price { cost: EARLY_PING.cost * pings, ..EARLY_PING })
    }

    fn take(&mut self, now: Time, map: &Map, claim: Claim) -> bool {
        let cost = COST_FOR_EACH_PROCESS * (map.nodes.len() + map.gateways.len()).clamped::<u32>();
        let price = |burst| Price { cost, savings: SAVINGS.max(cost * burst) };
        claim == Claim::Certain
            || claim == Claim::Strong && self.for_the_strong.take(now, price(BURST))
            || self.for_any.take(now, price(1))
    }
}

#[cfg(test)]
mod tests {
    use ballast_map::{Incarnation, NodeInfo};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// How many of 3,000 lags in ten seconds get a leave, among 2,500 nodes.
    fn leaves(load: u32, accusers: u32, silence: Duration) -> usize {
        let (address, incarnation) = (([127, 0, 0, 1], 1).into(), Incarnation(1));
        let info = NodeInfo { address, incarnation, state: NodeState::Up, shareable_segments: 0 };
        let nodes = (0..2500).map(|node| (NodeId(node), info.clone())).collect();
        let (map, mut purse) = (Map { nodes, ..Map::default() }, Purse::default());
        let is_granted = |lag: &u32| {
            let (now, mut case) = (Time(0) + SECOND + SECOND * *lag / 300, Case::default());
            purse.earn(&map, load, SECOND / 300);
            (1..=accusers).for_each(|node| case.hear(now, NodeId(node).into()));
            case.follow(now, true, Some(now - silence));
            purse.pays_for_leave(now, &map, NodeId(0), &mut case)
        };
        (0..3000).filter(is_granted).count()
    }

    #[test]
    fn an_idle_fleet_grants_few_leaves_but_to_nodes_that_have_long_been_silent() {
        assert_eq!(leaves(0, 1, Duration::ZERO), 3);
        assert_eq!(leaves(0, 4, Duration::ZERO), 28);
        assert_eq!(leaves(0, 1, LONG_WAIT), 3000);
    }

    #[test]
    fn a_busy_one_grants_all_that_several_wait_for() {
        assert_eq!(leaves(2800, 4, Duration::ZERO), 3000);
    }
}
