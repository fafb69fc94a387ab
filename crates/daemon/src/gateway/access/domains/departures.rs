//! What a gateway that is stopping must still pass on for the domains that migrate away from it.
//!
//! libvirt ends such a domain's QEMU, and only then runs the hook. So a volume is watched from when one of
//! its guests is seen to migrate, until each domain that has it is a guest that stays, or has been heard to end.

use std::collections::BTreeSet;
use std::path::Path;

use super::{ENDED, HELD, Use};

/// The volumes that are watched.
#[derive(Default)]
pub struct Departures(BTreeSet<String>);

impl Departures {
    /// Takes each guest's volume, and whether that guest may depart.
    pub fn are_awaited(&mut self, directory: &Path, guests: &[(String, bool)]) -> bool {
        let departing = guests.iter().filter(|(_, may_depart)| *may_depart);
        self.0.extend(departing.map(|(volume, _)| volume.clone()));
        self.0.iter().any(|volume| {
            let notes =
                |suffix| Use::noted(directory, suffix).filter(|it| it.volume == *volume).count();
            let count = |may_depart| {
                guests.iter().filter(|it| (&it.0, it.1) == (volume, may_depart)).count()
            };
            let staying = if count(true) > 0 { 0 } else { count(false) };
            // The hook leaves the second note before it removes the first.
            notes(HELD) > staying || notes(ENDED) > 0
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::gateway::access::notes;

    #[test]
    fn a_domain_that_migrates_is_awaited_until_it_stays_or_its_end_has_been_heard() {
        let directory = tempfile::TempDir::new().unwrap();
        let note = |suffix| directory.path().join(format!("a~vm{suffix}"));
        let mut departures = Departures::default();
        let mut is_awaited = |guest: Option<bool>| {
            departures
                .are_awaited(directory.path(), &Vec::from_iter(guest.map(|it| ("a".into(), it))))
        };
        notes::write(&note(HELD), "yes").unwrap();
        assert_eq!(
            [None, Some(true), Some(false), None].map(&mut is_awaited),
            [false, true, false, true]
        );
        std::fs::rename(note(HELD), note(ENDED)).unwrap();
        assert!(is_awaited(None));
        std::fs::remove_file(note(ENDED)).unwrap();
        assert!(!is_awaited(None) && !is_awaited(Some(true)));
    }
}
