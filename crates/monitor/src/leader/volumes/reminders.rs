//! When the holders of a volume are next told of a change that they have not heeded.
//!
//! A gateway may hold any number of volumes, and heed nothing. So reminders come ever more rarely, a
//! round has only so many, and those that have been sent least often go first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ballast_map::{Time, VolumeId};

pub const REMIND_EVERY: Duration = Duration::from_millis(200);
const MAX_DOUBLINGS: u32 = 4;
const MAX_IN_ROUND: usize = 500;

/// How often the wait has doubled, and when it is over.
type Turn = (u32, Time);

#[derive(Default)]
pub struct Reminders {
    turns: BTreeMap<VolumeId, Turn>,
    queue: BTreeSet<(Turn, VolumeId)>,
}

impl Reminders {
    /// Its holders may be behind, and are to be told in the next round.
    pub fn add(&mut self, volume: VolumeId) {
        self.schedule(volume, (0, Time(0)));
    }

    /// Calls `remind` for the volumes that are due. It returns whether any holder was behind.
    pub fn send_round(&mut self, now: Time, mut remind: impl FnMut(VolumeId) -> bool) {
        let mut reminded = Vec::new();
        for doublings in 0..=MAX_DOUBLINGS {
            let due = ((doublings, Time(0)), VolumeId(0))..=((doublings, now), VolumeId::LAST);
            while reminded.len() < MAX_IN_ROUND
                && let Some(&(turn, volume)) = self.queue.range(due.clone()).next()
            {
                self.queue.remove(&(turn, volume));
                self.turns.remove(&volume);
                reminded.extend(remind(volume).then_some((volume, doublings)));
            }
        }
        for (volume, doublings) in reminded {
            let due = now + REMIND_EVERY * (1 << doublings);
            self.schedule(volume, (MAX_DOUBLINGS.min(doublings + 1), due));
        }
    }

    fn schedule(&mut self, volume: VolumeId, turn: Turn) {
        if let Some(old) = self.turns.insert(volume, turn) {
            self.queue.remove(&(old, volume));
        }
        self.queue.insert((turn, volume));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_change_is_not_kept_waiting_by_many_that_nobody_heeds() {
        let (mut reminders, mut now) = (Reminders::default(), Time(0));
        let mut round = |reminders: &mut Reminders| {
            let mut told = Vec::new();
            now = now + REMIND_EVERY;
            reminders.send_round(now, |volume| {
                told.push(volume);
                true
            });
            assert_eq!(told.len(), MAX_IN_ROUND);
            told
        };
        (0..20_000).for_each(|volume| reminders.add(VolumeId(volume)));
        (0..200).for_each(|_| _ = round(&mut reminders));
        reminders.add(VolumeId(20_000));
        (0..2).for_each(|_| assert_eq!(round(&mut reminders)[0], VolumeId(20_000)));
    }
}
