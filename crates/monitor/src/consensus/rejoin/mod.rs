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
//! An old disk also has an old idea of who the monitors are, which matters in three ways:
//!
//! - The best log may end in a change of voters that has been committed unknown to its holder. So
//!   the sound monitors must overlap the quorums both before and after that change.
//! - Those who all went back may have been joined by others since. So *everyone* includes the
//!   learners, and whoever any monitor's file names, unless it is known to have been removed.
//! - A disk from the time when its monitor was the only one has nobody else's file to go by. So a
//!   lone monitor shares its vote only with one that its own file names.
//!
//! The `members_model` module tries every such case over a few changes.

#[cfg(test)]
mod members_model;
#[cfg(test)]
mod model;

use std::collections::{BTreeMap, BTreeSet};

use ballast_map::MonitorId;
use serde::{Deserialize, Serialize};

pub type Monitors = BTreeSet<MonitorId>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub term: u64,
    /// The term and index of the last entry. Zeroes on an empty disk.
    pub last: (u64, u64),
    /// Likewise, of the last that it knows to be committed.
    pub committed: (u64, u64),
    /// As of the last change that it has applied.
    pub voters: Monitors,
    /// The voters after each later change in its log.
    pub next_voters: Vec<Monitors>,
    /// Its learners, and those that its file names.
    pub named: Monitors,
    /// Those that it knows to have been removed.
    pub retired: Monitors,
    pub is_sound: bool,
    /// The nodes have shown that its log lacks part of the true history.
    pub is_outdated: bool,
    /// The dates on which they have stopped its history, whether or not that has been lifted.
    pub stops: BTreeSet<u64>,
    /// Those that an operator has told it not to wait for.
    pub lost: Monitors,
}

impl Report {
    pub fn is_blank(&self) -> bool {
        self.last == (0, 0)
    }

    /// Whether this log may be the true one, which `other` would overwrite, having reached a later
    /// term. It is not, if it has itself been through the stop that `other` is in.
    pub fn is_at_risk_from(&self, other: &Self) -> bool {
        let is_apart = !self.is_outdated && !other.stops.is_subset(&self.stops);
        !self.is_blank() && other.is_outdated && is_apart
    }

    /// Every set of voters that may be the present one, if this log is not old.
    fn voter_sets(&self) -> impl Iterator<Item = &Monitors> {
        [&self.voters].into_iter().chain(&self.next_voters)
    }
}

/// What the reports add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Floor {
    pub term: u64,
    pub last: (u64, u64),
}

/// What monitor `me` has heard so far, from itself too.
struct Hearing<'a> {
    me: MonitorId,
    own: &'a Report,
    reports: &'a BTreeMap<MonitorId, Report>,
}

/// The floor, once `reports` suffice.
pub fn floor(me: MonitorId, own: &Report, reports: &BTreeMap<MonitorId, Report>) -> Option<Floor> {
    let hearing = Hearing { me, own, reports };
    if reports.values().any(|report| own.is_at_risk_from(report)) {
        return None;
    }
    let best = hearing.best();
    let is_overlapped = !best.is_blank() && best.voter_sets().all(|it| hearing.overlaps(it));
    let term = hearing.all().map(|report| report.term).max()?;
    let last = hearing.all().map(|report| report.committed).fold(best.last, Ord::max);
    (is_overlapped || hearing.has_everyone(best)).then_some(Floor { term, last })
}

impl Hearing<'_> {
    fn all(&self) -> impl Iterator<Item = &Report> {
        self.reports.values().chain([self.own])
    }

    /// What only a learner holds counts if it is committed, but a learner could not be elected to
    /// spread the rest.
    fn best(&self) -> &Report {
        let votes = |id| self.all().any(|report| report.voters.contains(id));
        let of_voters = self.reports.iter().filter(|(id, _)| votes(id)).map(|(_, report)| report);
        let best = of_voters.chain([self.own]).max_by_key(|it| (it.last, it.committed));
        best.unwrap_or(self.own)
    }

    /// Whether every majority of `voters` includes a sound monitor that has reported.
    fn overlaps(&self, voters: &Monitors) -> bool {
        let heard = || voters.iter().filter_map(|id| self.reports.get(id));
        // The new life must be noted by those who will remember it, even if our own disk is sound.
        let telling = heard().filter(|report| !report.is_blank()).count();
        let is_sound_voter = self.own.is_sound && voters.contains(&self.me);
        let sound = heard().filter(|report| report.is_sound).count() + usize::from(is_sound_voter);
        let is_proved = is_sound_voter && sound > voters.len() / 2;
        is_proved || telling.min(sound) >= voters.len().div_ceil(2)
    }

    /// If nobody has a log, then nobody can be given up on.
    fn has_everyone(&self, best: &Report) -> bool {
        let is_retired = |id: &MonitorId| self.all().any(|report| report.retired.contains(id));
        let is_lost = |id| !best.is_blank() && self.all().any(|report| report.lost.contains(id));
        let named = self.all().flat_map(|report| &report.named).filter(|id| !is_retired(id));
        let mut everyone = best.voter_sets().flatten().chain(named);
        everyone.all(|id| *id == self.me || self.reports.contains_key(id) || is_lost(id))
    }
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
        let voters = (1..=size).map(MonitorId).collect();
        Report { term: 1, last: (length.min(1), length), voters, is_sound, ..Report::default() }
    }

    fn floor_of(size: u64, own: &Report, others: impl IntoIterator<Item = Report>) -> Option<u64> {
        let reports = (2..).map(MonitorId).zip(others).collect();
        let own = Report { named: report(size, 0, false).voters, ..own.clone() };
        floor(MonitorId(1), &own, &reports).map(|it| it.last.1)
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
