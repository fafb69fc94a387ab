//! How many nodes may be sidelined, and for how long.

use std::time::Duration;

/// Short enough that a disk that has recovered is back within a minute, and long enough that one
/// that comes and goes, at whatever period, is not sidelined a seventh time within an hour.
const FIRST_PROBATION: Duration = Duration::from_secs(20);
const SHORT_PROBATION: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u32 = 8;
/// One offence is forgotten for each such time without another.
const FORGET_AFTER: Duration = Duration::from_secs(6 * 3600);

/// The most nodes that may be sidelined at once. If more than that seem sick, the cause is probably
/// not in the nodes.
pub fn budget(nodes: usize) -> usize {
    (nodes / 2).min(nodes.saturating_sub(2)).min(2 + nodes / 50)
}

/// The same for whole hosts. Groups that have members on two of them need new copies.
pub fn host_budget(hosts: usize) -> usize {
    1 + hosts / 20
}

/// The most paths that primaries are moved for at once.
pub fn most_detours(nodes: usize) -> usize {
    3 + nodes / 50
}

/// How long a node must be faultless before it is readmitted.
pub fn probation(offences: u32) -> Duration {
    FIRST_PROBATION * (1 << offences.saturating_sub(1).min(MOST_DOUBLINGS))
}

/// The same for one whose return would relieve a group that is down to a sick member, and spare it
/// the making of a new copy. Only a first offender is trusted so, or two could take turns for ever.
pub fn probation_if_needed(offences: u32) -> Duration {
    if offences <= 1 { SHORT_PROBATION } else { probation(offences) }
}

/// What counts against a node that offends again after `good_for`.
pub fn offences_after(offences: u32, good_for: Duration) -> u32 {
    offences.saturating_sub(good_for.div_duration_f64(FORGET_AFTER) as u32) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_comes_and_goes_is_sidelined_at_most_six_times_in_an_hour() {
        for good in (1..3600).map(Duration::from_secs) {
            let (mut offences, mut elapsed) = (1, good);
            while elapsed < Duration::from_secs(3600) {
                offences += u32::from(probation(offences) <= good);
                elapsed += good;
            }
            assert!(offences <= 6, "{offences} times with {good:?} between faults");
        }
    }

    #[test]
    fn the_budget_leaves_every_group_two_members() {
        assert_eq!([2, 3, 4, 5, 6, 9, 90, 1500].map(budget), [0, 1, 2, 2, 2, 2, 3, 32]);
    }
}
