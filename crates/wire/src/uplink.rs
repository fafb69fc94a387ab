//! How much a node or gateway may tell the leading monitor unasked.
//!
//! There is one leader, and overload gives every process much to say to it at the same moment. So
//! what a process may say does not depend on how much has gone wrong. It has an [`Allowance`] of
//! packets, large enough for a lone failure to be reported at once, and beyond that its news waits
//! and goes together. Its [`Complaints`] are a digest of bounded size, however many peers are silent.

use std::collections::BTreeMap;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{GroupId, Map, NodeId, Time};

use crate::control::{Complaint, Trouble};

/// How many packets may go at once after a quiet time.
const BURST: u32 = 8;
/// After that the gap between them grows with the cluster, until it is that of the heartbeats.
const GAP_FOR_EACH_PROCESS: Duration = Duration::from_micros(500);
const MAX_GAP: Duration = Duration::from_millis(250);
const LARGE_FLEET: usize = 256;

/// A token bucket.
#[derive(Default)]
pub struct Allowance {
    /// When the bucket is full again.
    full_at: Time,
    next_turn: Time,
}

impl Allowance {
    /// When the next message may be sent.
    pub fn next_turn(&self) -> Time {
        self.next_turn
    }

    /// Lets the next message go at once.
    pub fn skip_wait(&mut self) {
        self.next_turn = Time(0);
    }

    /// How often each process of this fleet may send something that all might want to send at once.
    pub fn gap(map: &Map) -> Duration {
        match map.nodes.len() + map.gateways.len() {
            0 => MAX_GAP,
            processes => (GAP_FOR_EACH_PROCESS * processes.clamped::<u32>()).min(MAX_GAP),
        }
    }

    /// Whether the fleet is so large that its leader's packets are scarce. Lateness is then reported to the
    /// leader only as [`Straggling`](crate::Straggling) or in arrears, and the leader asks fewer questions.
    pub fn is_scarce(map: &Map) -> bool {
        map.has_format_10() && map.nodes.len() >= LARGE_FLEET
    }

    /// A packet may also go out of turn, beside something that had to. That runs up no debt.
    pub fn spend(&mut self, now: Time, map: &Map) {
        let gap = Self::gap(map);
        let spent = (self.full_at - now + gap).min(gap * BURST);
        self.full_at = now + spent;
        self.next_turn = now + spent.saturating_sub(gap * (BURST - 1));
    }
}

/// The latest of each sort about each node, until it is their turn to be sent.
#[derive(Default)]
pub struct Complaints {
    waiting: BTreeMap<(NodeId, Sort), Complaint>,
    /// Where the next digest begins, so that no node is passed over for ever.
    resume: (NodeId, Sort),
}

/// A retraction that waits beside a complaint is of an earlier silence, so it goes first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Sort {
    #[default]
    Over,
    Disconnected,
    Silent,
    Full(GroupId),
    HoldsUp,
}

impl Complaints {
    /// The leader reads no more of one message.
    pub const MAX_IN_DIGEST: usize = 32;

    /// Adds a complaint, in place of any of its sort about the same node.
    pub fn add(&mut self, complaint: Complaint) {
        let sort = match complaint.trouble {
            Trouble::Over(_) => Sort::Over,
            Trouble::Disconnected => Sort::Disconnected,
            Trouble::Silent(_) => Sort::Silent,
            Trouble::Full(group) => Sort::Full(group),
            Trouble::HoldsUp(_) => Sort::HoldsUp,
        };
        if sort == Sort::Over {
            self.waiting.remove(&(complaint.node, Sort::Silent));
        }
        self.waiting.insert((complaint.node, sort), complaint);
    }

    /// Whether none is waiting.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes as many as one message may hold, going on from where the last left off.
    pub fn take_digest(&mut self) -> Vec<Complaint> {
        let in_turn = self.waiting.range(self.resume..).chain(self.waiting.range(..self.resume));
        let mut keys = in_turn.map(|(key, _)| *key);
        let chosen: Vec<_> = keys.by_ref().take(Self::MAX_IN_DIGEST).collect();
        self.resume = keys.next().unwrap_or_default();
        chosen.iter().filter_map(|key| self.waiting.remove(key)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use ballast_map::Incarnation;

    use super::*;

    fn about(node: u32, trouble: fn(Duration) -> Trouble) -> Complaint {
        let trouble = trouble(Duration::from_millis(200));
        Complaint { node: NodeId(node), incarnation: Incarnation(1), trouble }
    }

    #[test]
    fn a_burst_is_followed_by_a_steady_rate() {
        let (mut allowance, mut turns) = (Allowance::default(), Vec::new());
        for _ in 0..BURST + 2 {
            turns.push(allowance.next_turn() - Time(0));
            allowance.spend(allowance.next_turn(), &Map::default());
        }
        assert_eq!(turns[BURST as usize - 1..], [Duration::ZERO, MAX_GAP, MAX_GAP * 2]);
    }

    #[test]
    fn a_retraction_cancels_a_complaint_that_is_unsent_and_precedes_the_next() {
        let mut complaints = Complaints::default();
        let (silent, over) = (about(1, Trouble::Silent), about(1, Trouble::Over));
        [silent, over].into_iter().for_each(|it| complaints.add(it));
        assert_eq!(complaints.take_digest(), [over]);
        [silent, over, silent].into_iter().for_each(|it| complaints.add(it));
        assert_eq!(complaints.take_digest(), [over, silent]);
    }

    #[test]
    fn every_node_has_its_turn_however_often_the_first_are_complained_of() {
        let (mut complaints, mut named) = (Complaints::default(), BTreeSet::new());
        for _ in 0..4 {
            (0..100).for_each(|node| complaints.add(about(node, Trouble::Silent)));
            let digest = complaints.take_digest();
            assert_eq!(digest.len(), Complaints::MAX_IN_DIGEST);
            named.extend(digest.iter().map(|it| it.node));
        }
        assert_eq!(named.len(), 100);
    }
}
