//! Telling a relay that has stopped from one that is behind.
//!
//! Going round a relay multiplies the packets, and lets messages overtake each other, which is the
//! last thing that an overloaded host needs. But at first its silence is just like a paused one's.
//! What differs is that it ends, again and again. So each long silence that ends buys more patience
//! for the next, and a relay that has been prompt for a while is given up quickly.
//!
//! Nor is it gone round when TCP shows that the network is at fault. A thousand links would take the
//! same path, each sending again on its own timer, and they would crowd the one trunk out for good.

use std::time::Duration;

use ballast_map::Time;

/// Short enough that a peer's ping, sent over the link, is answered before anybody complains.
const LEAST: Duration = Duration::from_millis(80);
const MOST_DOUBLINGS: u32 = 4;
/// By now it may be this one connection that is cut, as by a firewall.
const IF_CONGESTED: Duration = Duration::from_secs(5);
/// A doubling is forgotten after so long without another.
const MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Patience {
    /// When the first parcel went that nothing has come after.
    unanswered_since: Option<Time>,
    has_spoken: bool,
    has_run_out: bool,
    doublings: u32,
    doubled: Time,
}

impl Patience {
    /// Nothing is entrusted to the other end until it has spoken.
    pub fn is_stalled(&self) -> bool {
        self.has_run_out || !self.has_spoken
    }

    pub fn handle_sent(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    pub fn handle_heard(&mut self, now: Time) {
        if self.silence(now) >= self.limit(now) / 2 {
            (self.doublings, self.doubled) = ((self.doublings(now) + 1).min(MOST_DOUBLINGS), now);
        }
        (self.unanswered_since, self.has_spoken, self.has_run_out) = (None, true, false);
    }

    /// There was nothing to read at `now`. Only that counts, since we may be the one who is behind.
    pub fn handle_silence(&mut self, now: Time, is_congested: impl Fn(Duration) -> bool) {
        let silence = self.silence(now);
        if !self.has_run_out && silence >= self.limit(now) {
            self.has_run_out = silence >= IF_CONGESTED || !is_congested(silence);
        }
    }

    fn silence(&self, now: Time) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }

    fn limit(&self, now: Time) -> Duration {
        LEAST * (1 << self.doublings(now))
    }

    fn doublings(&self, now: Time) -> u32 {
        self.doublings.saturating_sub(((now - self.doubled).as_secs() / MEMORY.as_secs()) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it was given up in each of these silences, given as their starts and lengths in ms.
    fn given_up<const N: usize>(silences: [(u64, u64); N]) -> [bool; N] {
        let (mut patience, at) = (Patience::default(), |millis| Time(millis * 1_000_000));
        patience.handle_heard(at(0));
        silences.map(|(start, length)| {
            patience.handle_sent(at(start));
            patience.handle_silence(at(start + length), |_| false);
            let is_stalled = patience.is_stalled();
            patience.handle_heard(at(start + length));
            is_stalled
        })
    }

    #[test]
    fn a_relay_that_falls_behind_is_waited_for() {
        assert_eq!(given_up([(0, 50), (100, 120), (300, 300), (700, 600)]), [false; 4]);
    }

    #[test]
    fn a_congested_path_is_waited_for_but_not_for_ever() {
        let mut patience = Patience::default();
        patience.handle_heard(Time(0));
        patience.handle_sent(Time(0));
        let stalled = [LEAST, IF_CONGESTED / 2, IF_CONGESTED].map(|silence| {
            patience.handle_silence(Time(0) + silence, |_| true);
            patience.is_stalled()
        });
        assert_eq!(stalled, [false, false, true]);
    }

    #[test]
    fn one_pause_buys_little_for_the_next() {
        assert_eq!(given_up([(0, 80), (100, 160), (20_000, 80)]), [true; 3]);
        assert_eq!(given_up([(0, 40_000), (40_100, 160)]), [true; 2]);
    }

    #[test]
    fn a_relay_that_stops_while_behind_is_given_up_in_the_end() {
        let silences = std::array::from_fn::<_, 9, _>(|at| (at as u64 * 1300, 1280));
        assert_eq!(given_up(silences), [true; 9]);
    }
}
