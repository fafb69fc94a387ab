//! The *spare*: room for one large request beyond the pool, which stalled volumes cannot keep.
//!
//! A request that the pool has kept waiting is first tried without its data. It gets the spare only if
//! its groups have just answered, so it will soon give that back.

use std::time::Duration;

use ballast_gateway::{Command, Cost};
use ballast_map::Time;

use crate::gateway::guest::Intake;

/// That of a trial. No guest has so many requests.
pub const TAG: u64 = u64::MAX;
/// A pool that is merely busy has room again sooner than this.
const DELAY: Duration = Duration::from_millis(50);

/// What a request that is offered would read or write.
#[derive(Clone, Copy, PartialEq)]
pub struct Reach {
    pub offset: u64,
    pub len: u64,
    pub is_write: bool,
}

/// How far a guest's next request has come towards the spare.
#[derive(Default)]
pub enum Trial {
    #[default]
    None,
    Due(Time),
    UnderWay(Reach),
    Answered(Reach, Time),
}

impl Trial {
    pub fn handle_answer(&mut self, now: Time) {
        if let Self::UnderWay(reach) = self {
            *self = Self::Answered(*reach, now);
        }
    }

    /// A guest has only one under way, even if its request has been admitted meanwhile.
    pub fn handle_admitted(&mut self) {
        if !matches!(self, Self::UnderWay(_)) {
            *self = Self::None;
        }
    }
}

impl Intake<'_> {
    /// To be called each time that only the pool keeps a request out. Says whether it has got the spare.
    pub(crate) fn seek_spare(&mut self, reach: Reach) -> bool {
        // A write that waited for its door would keep the spare for as long.
        if reach.is_write && self.gateway.door_of(self.client).is_none_or(|it| it.is_target) {
            return false;
        }
        match &self.holding.trial {
            Trial::Answered(tried, at)
                if *tried == reach && self.now - *at < super::budget::PATIENCE =>
            {
                return self.accounts.take_spare(self.holding);
            }
            Trial::None | Trial::Answered(..) => self.holding.trial = Trial::Due(self.now + DELAY),
            Trial::Due(due) if *due <= self.now => {
                let Reach { offset, len, is_write } = reach;
                let command = match is_write {
                    true => Command::SurveyToWrite { offset, len },
                    false => Command::Survey { offset, len },
                };
                self.gateway.grant_savings(self.client, Cost::of(&command));
                self.gateway.submit(self.now, self.client, TAG, command);
                self.holding.trial = Trial::UnderWay(reach);
            }
            Trial::Due(_) | Trial::UnderWay(_) => {}
        }
        false
    }
}
