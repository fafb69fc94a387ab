//! Slows floods down to the pace of the slowest member's checkpoints.
//!
//! A write costs a disk most after it is acknowledged. Were those arrears left to grow, the journal would
//! fill and stop everyone. So each member tells its primaries its arrears, and they space out what they
//! send it, the more the greater the arrears. ZFS throttles its writers in the same way.

use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::share::Arrears;
use rustc_hash::FxHashMap;

/// The gap after each unit of cost, at the least arrears that is throttled.
const FIRST_GAP: Duration = Duration::from_micros(2);
/// How often the gap doubles for each further generation of arrears.
const DOUBLINGS: f64 = 8.0;
/// Arrears are reported in acknowledgements, so something must be sent to learn that they have fallen.
const MAX_GAP: Duration = Duration::from_millis(50);
/// A late timer may be made up for by this much.
const CATCH_UP: Duration = Duration::from_micros(200);

/// The members that are in arrears.
#[derive(Default)]
pub(super) struct Throttle(FxHashMap<NodeId, Straggler>);

#[derive(Default)]
struct Straggler {
    arrears: Arrears,
    next_write: Time,
}

impl Throttle {
    pub fn hear(&mut self, node: NodeId, arrears: Arrears) {
        if arrears == Arrears::default() {
            self.0.remove(&node);
        } else {
            self.0.entry(node).or_default().arrears = arrears;
        }
    }

    /// When these members may next be sent a flood's write.
    pub fn next_write(&self, members: &[NodeId]) -> Time {
        let stragglers = members.iter().filter_map(|node| self.0.get(node));
        stragglers.map(|straggler| straggler.next_write).max().unwrap_or_default()
    }

    /// `tolerated` is the arrears, in generations, that costs nothing.
    pub fn charge(&mut self, now: Time, members: &[NodeId], cost: u32, tolerated: f64) {
        for node in members {
            if let Some(straggler) = self.0.get_mut(node) {
                let gap = gap(straggler.arrears.generations() - tolerated, cost);
                // Quiet tenants' writes are charged without having waited, so their gaps add up.
                let next_write = straggler.next_write.max(now - CATCH_UP) + gap;
                straggler.next_write = next_write.min(now + MAX_GAP);
            }
        }
    }
}

fn gap(excess: f64, cost: u32) -> Duration {
    let growth = libm::exp2(excess.max(0.0) * DOUBLINGS) - 1.0;
    FIRST_GAP.mul_f64(growth * f64::from(cost)).min(MAX_GAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writes_to_a_member_in_arrears_wait_and_longer_the_further_behind_it_is() {
        let (behind, prompt, now) = (NodeId(1), NodeId(2), Time(0) + Duration::from_secs(1));
        let next_write = |generations| {
            let mut throttle = Throttle::default();
            throttle.hear(behind, Arrears::new(generations));
            throttle.charge(now, &[prompt, behind], 66, 0.5);
            assert!(throttle.next_write(&[prompt]) <= now);
            throttle.next_write(&[prompt, behind])
        };
        assert!(
            next_write(0.5) <= now && now < next_write(1.0) && next_write(1.0) < next_write(1.5)
        );
        assert!(next_write(3.0) <= now + MAX_GAP);
    }

    #[test]
    fn writes_that_did_not_wait_put_off_the_next_by_one_gap_at_most() {
        let (behind, now) = (NodeId(1), Time(0) + Duration::from_secs(1));
        let mut throttle = Throttle::default();
        throttle.hear(behind, Arrears::new(3.0));
        (0..1000).for_each(|_| throttle.charge(now, &[behind], 3, 0.5));
        assert!(throttle.next_write(&[behind]) <= now + MAX_GAP);
    }
}
