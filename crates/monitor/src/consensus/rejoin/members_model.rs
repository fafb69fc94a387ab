//! Every way in which monitors can return on old disks from a history of changes of members.
//!
//! A history is one log, each entry of which was committed by some majority of the voters of its
//! time. A monitor holds the entries up to the last that it helped to commit, and knows that all but
//! that one are committed. It is then silent, or reports that, or reports any earlier disk. Each file
//! names every monitor that there has been. The `model` module has the votes and terms.

use std::collections::BTreeMap;

use ballast_map::MonitorId;

use super::{Monitors, Report, floor};

#[derive(Clone, Copy, Debug)]
enum Entry {
    Plain,
    Add(u64),
    Remove(u64),
}

/// What a report leaves out, to show that each part is needed.
#[derive(Clone, Copy, PartialEq)]
enum Omitted {
    Nothing,
    NextVoters,
    Named,
}

/// For each monitor, how many entries it holds.
type Lengths = BTreeMap<MonitorId, usize>;

struct History {
    founders: u64,
    entries: &'static [Entry],
    omitted: Omitted,
}

impl History {
    fn voters_after(&self, length: usize) -> Monitors {
        let mut voters: Monitors = (1..=self.founders).map(MonitorId).collect();
        for entry in &self.entries[..length] {
            match *entry {
                Entry::Plain => {}
                Entry::Add(id) => _ = voters.insert(MonitorId(id)),
                Entry::Remove(id) => _ = voters.remove(&MonitorId(id)),
            }
        }
        voters
    }

    fn everyone(&self) -> Monitors {
        (0..=self.entries.len()).flat_map(|length| self.voters_after(length)).collect()
    }

    /// Every way in which the whole log can have been committed.
    fn holdings(&self) -> Vec<Lengths> {
        let mut all = vec![self.everyone().into_iter().map(|id| (id, 0)).collect::<Lengths>()];
        for index in 0..self.entries.len() {
            let voters = self.voters_after(index);
            let majorities = (0..1_usize << voters.len())
                .filter(|chosen| chosen.count_ones() as usize == voters.len() / 2 + 1);
            let commit = |chosen: usize, lengths: &Lengths| {
                let holders = voters.iter().enumerate().filter(|(at, _)| chosen >> at & 1 == 1);
                lengths.clone().into_iter().chain(holders.map(|(_, id)| (*id, index + 1))).collect()
            };
            let next = majorities.flat_map(|chosen| all.iter().map(move |it| commit(chosen, it)));
            all = next.collect();
            all.sort();
            all.dedup();
        }
        all
    }

    fn report(&self, length: usize, is_sound: bool) -> Report {
        let applied = length.saturating_sub(1);
        let voters = self.voters_after(applied);
        let earlier = (0..applied).flat_map(|length| self.voters_after(length));
        Report {
            last: (1, length as u64),
            committed: (1, applied as u64),
            next_voters: Vec::from_iter(
                (self.omitted != Omitted::NextVoters).then(|| self.voters_after(length)),
            ),
            named: self.everyone().into_iter().filter(|_| self.omitted != Omitted::Named).collect(),
            retired: earlier.filter(|id| !voters.contains(id)).collect(),
            voters,
            is_sound,
            ..Report::default()
        }
    }

    /// Whether some monitor can rejoin below the end of the log, though another still has all of it.
    fn can_fail(&self) -> bool {
        self.holdings().iter().any(|lengths| self.can_fail_from(lengths, BTreeMap::new(), false))
    }

    /// Tries each thing that the first monitor of `rest` can do.
    fn can_fail_from(
        &self,
        rest: &Lengths,
        reports: BTreeMap<MonitorId, Report>,
        is_kept: bool,
    ) -> bool {
        let mut rest = rest.clone();
        let Some((id, length)) = rest.pop_first() else {
            return is_kept && reports.keys().any(|me| self.rejoins_too_low(*me, reports.clone()));
        };
        let is_whole = length == self.entries.len();
        let disks = (0..=length).map(|old| (old, false)).chain([(length, true)]);
        self.can_fail_from(&rest, reports.clone(), is_kept || is_whole)
            || disks.into_iter().any(|(held, is_sound)| {
                let mut reports = reports.clone();
                reports.insert(id, self.report(held, is_sound));
                self.can_fail_from(&rest, reports, is_kept || is_whole && held == length)
            })
    }

    fn rejoins_too_low(&self, me: MonitorId, mut reports: BTreeMap<MonitorId, Report>) -> bool {
        let own = reports.remove(&me).expect("it is running");
        floor(me, &own, &reports).is_some_and(|it| it.last.1 < self.entries.len() as u64)
    }
}

fn can_fail(omitted: Omitted) -> bool {
    use Entry::{Add, Plain, Remove};
    let histories: [(u64, &[Entry]); 7] = [
        (1, &[Add(2), Add(3), Plain]),
        (2, &[Add(3), Plain]),
        (2, &[Add(3), Remove(1), Add(4), Plain]),
        (3, &[Remove(3), Add(4), Plain]),
        (3, &[Add(4), Remove(3), Plain]),
        (3, &[Add(4), Add(5), Plain]),
        (4, &[Remove(4), Remove(3), Plain]),
    ];
    histories
        .into_iter()
        .any(|(founders, entries)| History { founders, entries, omitted }.can_fail())
}

#[test]
fn no_change_of_members_lets_old_disks_pass_over_a_committed_entry() {
    assert!(!can_fail(Omitted::Nothing));
}

#[test]
fn the_change_at_the_end_of_a_log_counts() {
    assert!(can_fail(Omitted::NextVoters));
}

#[test]
fn so_do_the_monitors_that_only_the_files_name() {
    assert!(can_fail(Omitted::Named));
}
