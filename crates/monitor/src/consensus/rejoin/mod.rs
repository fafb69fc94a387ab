//! How a monitor that has just started, and so cannot trust its disk, earns the right to vote.
//!
//! It asks the other monitors for their terms and logs, and waits for enough of them to overlap
//! every quorum that it may have been part of. From then on it votes only in a later term, and never
//! for a log behind the best reported. No leader is needed, so a cold start cannot deadlock.
//!
//! Those who report may have gone back too. So the overlap must lie among monitors that are
//! [sound](super::soundness), or else everyone must report whom an operator has not declared lost.
//!
//! That alone is not safe. A vote or an acknowledgement from before the crash may be waiting to be
//! counted by a monitor that was not asked, in a quorum that those who were asked join only after
//! reporting. So each start also takes a new *life*, numbered above any that the others know of, and
//! a report counts only if its sender has durably noted that life. Every message carries the lives
//! that its sender knows, and whoever learns of a new one forgets all that the old one told it.
//! The `model` module finds the failures without lives or soundness, and none with both.
//!
//! A monitor that is itself sound has forgotten nothing, and needs only a sound majority, itself among
//! them. It still asks, because its marker knows nothing of a life that it had on another host. Such
//! a life began without a marker, so half of the monitors noted it, and one of those will say so.
//!
//! A disk from the time when its monitor was the only one names nobody to ask. So a lone monitor
//! shares its vote only with one that its configuration names, and asks those when it is in doubt.

#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ballast_map::MonitorId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    /// The term and index of the last entry. Zeroes on an empty disk.
    pub last: (u64, u64),
    pub voters: BTreeMap<MonitorId, SocketAddr>,
    pub is_sound: bool,
    /// Those that an operator has told it not to wait for.
    pub lost: BTreeSet<MonitorId>,
}

impl Report {
    pub fn is_blank(&self) -> bool {
        self.last == (0, 0)
    }
}

/// What the reports add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub term: u64,
    pub last: (u64, u64),
}

/// The floor, once `reports` suffice. If nobody has a log, all that are `configured` must say so.
pub fn floor(
    me: MonitorId,
    own: &Report,
    reports: &BTreeMap<MonitorId, Report>,
    configured: &BTreeMap<MonitorId, SocketAddr>,
) -> Option<Floor> {
    let all = || reports.values().chain([own]);
    // What only a learner holds was never committed, and a learner could not be elected to spread it.
    let votes = |id| all().any(|report| report.voters.contains_key(id));
    let of_voters = reports.iter().filter(|(id, _)| votes(id)).map(|(_, report)| report);
    let best = of_voters.chain([own]).max_by_key(|report| (report.last, report.voters.len()))?;
    let voters = if best.is_blank() { configured } else { &best.voters };
    let others = || voters.keys().filter(|id| **id != me);
    let heard = || others().filter_map(|id| reports.get(id));
    // The new life must be noted by those who will remember it, even if our own disk is sound.
    let telling = heard().filter(|report| !report.is_blank()).count();
    let own_vote = voters.contains_key(&me).then_some(own);
    let sound = heard().chain(own_vote).filter(|report| report.is_sound).count();
    let is_lost = |id| !best.is_blank() && all().any(|report| report.lost.contains(id));
    let is_alone = others().next().is_none() && !own.is_sound;
    let successors = configured.keys().filter(|id| is_alone && **id != me);
    let is_proved = own_vote.is_some_and(|own| own.is_sound) && sound > voters.len() / 2;
    let is_everyone = others().chain(successors).all(|id| reports.contains_key(id) || is_lost(id));
    let is_enough = telling.min(sound) >= voters.len().div_ceil(2) || is_everyone;
    let term = all().map(|report| report.term).max()?;
    (is_enough || is_proved).then_some(Floor { term, last: best.last })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Monitor 1 of `size`, with an empty disk, has heard of logs this long from 2, 3 and so on.
    fn floor_after(size: u64, lengths: &[u64]) -> Option<u64> {
        let reports = lengths.iter().map(|&length| report(size, length, length > 0));
        floor_of(size, &Report::default(), reports)
    }

    fn report(size: u64, length: u64, is_sound: bool) -> Report {
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let voters = (1..=size).map(|id| (MonitorId(id), address)).collect();
        Report { term: 1, last: (length.min(1), length), voters, is_sound, lost: BTreeSet::new() }
    }

    fn floor_of(size: u64, own: &Report, others: impl IntoIterator<Item = Report>) -> Option<u64> {
        let reports = (2..).map(MonitorId).zip(others).collect();
        floor(MonitorId(1), own, &reports, &report(size, 0, false).voters).map(|it| it.last.1)
    }

    #[test]
    fn disks_that_may_be_old_make_no_majority() {
        let [sound, unproved] = [true, false].map(|is_sound| report(5, 7, is_sound));
        let others = [sound.clone(), sound.clone(), unproved.clone()];
        assert_eq!(floor_of(5, &unproved, others.clone()), None);
        assert_eq!(floor_of(5, &sound, others), Some(7));
        assert_eq!(floor_of(5, &unproved, vec![unproved.clone(); 4]), Some(7));
    }

    #[test]
    fn nobody_waits_for_a_lost_monitor_unless_it_has_the_only_log() {
        let told = |length| Report { lost: [MonitorId(3)].into(), ..report(3, length, false) };
        assert_eq!(floor_of(3, &Report::default(), [told(7)]), Some(7));
        assert_eq!(floor_of(3, &Report::default(), [told(0)]), None);
    }

    #[test]
    fn a_majority_of_the_others_must_report() {
        assert_eq!(floor_after(3, &[7]), None);
        assert_eq!(floor_after(3, &[7, 9]), Some(9));
        assert_eq!(floor_after(5, &[7, 9]), None);
        assert_eq!(floor_after(5, &[7, 9, 8]), Some(9));
    }

    #[test]
    fn empty_disks_count_only_when_everyone_has_reported() {
        assert_eq!(floor_after(5, &[0, 0, 7]), None);
        assert_eq!(floor_after(5, &[0, 0, 7, 9]), Some(9));
        assert_eq!(floor_after(5, &[0, 0, 0]), None);
        assert_eq!(floor_after(5, &[0, 0, 0, 0]), Some(0));
    }
}
