//! What this disk should take just now: its own past, or what its peers' disks take if that is longer.
//!
//! So an older model of disk is not sick, nor is anyone when all are slow. A stall must also outlast
//! the *hiccups* that this node or its peers keep having, since a leave for those would spare nobody.

use std::collections::VecDeque;
use std::time::Duration;

use ballast_map::{NodeId, Time};
use ballast_wire::vitals::{Micros, Weather};

use super::disk::{Kind, Wait};

/// No shorter wait is a stall. This trades tenants' tail against time on two copies.
const FLOOR: Duration = Duration::from_millis(1);
/// A wait for the disk that is this much too long is no hiccup, however often it comes.
const LONGEST_HICCUP: Duration = Duration::from_millis(8);
/// A wait recurs if it was reached in [`RECURRENCES`] of the last [`PERIODS`] periods of this length.
const PERIOD: Duration = Duration::from_millis(100);
const PERIODS: usize = 64;
const RECURRENCES: usize = 3;
/// So many peers' weather is remembered, for so long.
const PEERS: usize = 5;
const FRESH: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Standard {
    /// For each kind: what a small one takes when all is well, and when that may next be revised.
    pasts: [Option<(Duration, Time)>; 2],
    /// When each recent period ends, and the longest wait in it. The latest is first.
    periods: VecDeque<(Time, Duration)>,
    own_hiccup: Duration,
    reports: VecDeque<(NodeId, Time, Weather)>,
    /// The medians of those.
    hiccup: Duration,
    peers_disks: [Duration; 2],
}

impl Standard {
    pub fn past(&self, kind: Kind) -> Duration {
        self.pasts[kind as usize].unwrap_or_default().0
    }

    pub fn expected(&self, kind: Kind) -> Duration {
        self.past(kind).max(self.peers_disks[kind as usize])
    }

    pub fn own_hiccup(&self) -> Duration {
        self.own_hiccup
    }

    pub fn peers_hiccup(&self) -> Duration {
        self.hiccup
    }

    /// A small operation with nothing ahead of it is late after this long.
    pub fn late_after(&self, kind: Kind) -> Duration {
        FLOOR / 2 + self.expected(kind) * 2
    }

    /// How long a wait lasts before it is a stall.
    pub fn stall_after(&self, wait: Wait) -> Duration {
        let hiccups = self.hiccup.max(self.own_hiccup) * 3 / 2;
        hiccups.max(self.late_after(wait.kind) * 2) + self.time_for_bulk(wait)
    }

    pub fn time_for_bulk(&self, wait: Wait) -> Duration {
        match wait.bulk {
            0 => Duration::ZERO,
            bulk => self.expected(wait.kind) * 4 * bulk,
        }
    }

    /// Learns from a small operation that had nothing ahead of it. The past follows a fall within a
    /// second and a rise over minutes, so a disk that decays outruns it.
    pub fn learn(&mut self, now: Time, kind: Kind, took: Duration) {
        let is_prompt = took <= self.late_after(kind);
        let (past, due) = self.pasts[kind as usize].get_or_insert((took, now));
        if now >= *due && is_prompt {
            *due = now + PERIOD;
            *past = match took < *past {
                true => *past - (*past - took) / 8,
                false => *past + (took - *past).min(*past) / 512,
            };
        }
    }

    pub fn note_disk_wait(&mut self, now: Time, kind: Kind, lasted: Duration) {
        if lasted > FLOOR / 2 && lasted <= self.late_after(kind) * 2 + LONGEST_HICCUP {
            self.note_hiccup(now, lasted);
        }
    }

    /// Periods pass only as this is called.
    pub fn note_hiccup(&mut self, now: Time, lasted: Duration) {
        match self.periods.front_mut().filter(|(ends, _)| now < *ends) {
            Some((_, longest)) if lasted <= *longest => return,
            Some((_, longest)) => *longest = lasted,
            None => self.periods.push_front((now + PERIOD, lasted)),
        }
        self.periods.retain(|(ends, _)| (now - *ends).div_duration_f32(PERIOD) < PERIODS as f32);
        let mut longest = [Duration::ZERO; RECURRENCES];
        for (_, lasted) in &self.periods {
            longest[0] = longest[0].max(*lasted);
            longest.sort_unstable();
        }
        self.own_hiccup = longest[0];
    }

    pub fn hear(&mut self, now: Time, peer: NodeId, weather: Weather) {
        self.reports.retain(|(other, heard, _)| *other != peer && now - *heard < FRESH);
        self.reports.truncate(PEERS - 1);
        self.reports.push_front((peer, now, weather));
        let median = |figure: fn(&Weather) -> Micros| {
            let mut figures = [Micros::default(); PEERS];
            let figures = &mut figures[..self.reports.len()];
            figures.iter_mut().zip(&self.reports).for_each(|(slot, (.., it))| *slot = figure(it));
            figures.select_nth_unstable((self.reports.len() - 1) / 2).1.get()
        };
        self.hiccup = median(|it| it.hiccup);
        self.peers_disks = [median(|it| it.disk[0]), median(|it| it.disk[1])];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(8);

    fn at(millis: u64) -> Time {
        Time(0) + Duration::from_millis(millis)
    }

    #[test]
    fn one_stall_is_no_hiccup_however_many_waited_through_it() {
        let mut standard = Standard::default();
        (0..100).for_each(|_| standard.note_disk_wait(at(5000), Kind::Read, WAIT));
        assert_eq!(standard.own_hiccup(), Duration::ZERO);
    }

    #[test]
    fn a_brief_wait_that_recurs_is_a_hiccup_until_it_stops_and_a_long_one_never_is() {
        let mut standard = Standard::default();
        for time in [5000, 5300, 5600] {
            standard.note_disk_wait(at(time), Kind::Read, WAIT);
            standard.note_disk_wait(at(time), Kind::Read, WAIT * 3);
        }
        assert_eq!(standard.own_hiccup(), WAIT);
        standard.note_hiccup(at(12_000), Duration::ZERO);
        assert_eq!(standard.own_hiccup(), Duration::ZERO);
    }

    #[test]
    fn one_peer_cannot_move_the_standard_however_often_it_speaks() {
        let mut standard = Standard::default();
        let storm = Weather { hiccup: WAIT.into(), disk: [WAIT.into(); 2], ..Weather::default() };
        standard.hear(at(0), NodeId(1), Weather::default());
        (0..10).for_each(|_| standard.hear(at(0), NodeId(2), storm));
        assert_eq!(standard.stall_after(Wait { since: at(0), bulk: 0, kind: Kind::Read }), FLOOR);
    }
}
