//! Paying a volume's limits beforehand, for commands that cannot wait once they have been sent.
//!
//! A client is charged in instalments while it sends nothing, and its commands then pass the limits
//! at once. So it is never ahead of its average rate, and the volume's other clients meet no debt.

use std::ops::Add;
use std::time::Duration;

use ballast_map::Time;

use crate::Gateway;
use crate::guest::{ClientId, Command};

/// How much of the limits' time one instalment takes, unless a single command takes more.
const INSTALMENT: Duration = Duration::from_millis(50);

/// What some commands count for against a volume's limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Cost {
    operations: u64,
    bytes: u64,
}

impl Cost {
    /// That of one command.
    pub fn of(command: &Command) -> Self {
        let range = command.range();
        match command {
            Command::Read { .. } | Command::Write { .. } | Command::Fill { .. } => {
                Self { operations: 1, bytes: range.end - range.start }
            }
            Command::Zero { .. }
            | Command::Damage { .. }
            | Command::Status { .. }
            | Command::Survey { .. }
            | Command::SurveyToWrite { .. }
            | Command::Knock { .. } => Self { operations: 1, bytes: 0 },
            Command::Flush => Self::default(),
        }
    }

    /// Whether it is that of no command.
    pub fn is_nothing(self) -> bool {
        self.operations == 0
    }

    /// Takes `price` from these savings, and says whether they covered it. If not, they are gone.
    pub(crate) fn spend(&mut self, price: Self) -> bool {
        let operations = self.operations.checked_sub(price.operations);
        let rest = operations.zip(self.bytes.checked_sub(price.bytes));
        *self = rest.map_or_else(Self::default, |(operations, bytes)| Self { operations, bytes });
        rest.is_some()
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { operations: self.operations + other.operations, bytes: self.bytes + other.bytes }
    }
}

impl Gateway {
    /// Charges one instalment of `owed` to the volume of `client`. Returns what is still owed, and how long
    /// to wait before the next instalment or the commands. Nothing if the client is not open.
    pub fn save_up(
        &mut self,
        now: Time,
        client: ClientId,
        mut owed: Cost,
    ) -> Option<(Cost, Duration)> {
        let volume = self.lane.volumes.clients.get(&client)?.volume;
        let backlog = &mut self.lane.volumes[volume].backlog;
        let start = backlog.limiter.next_start().max(now);
        while !owed.is_nothing() && backlog.limiter.next_start() < start + INSTALMENT {
            let bytes = owed.bytes / owed.operations;
            backlog.limiter.charge(now, bytes);
            owed.spend(Cost { operations: 1, bytes });
        }
        let paid_until = backlog.limiter.next_start().max(now);
        // Commands that are waiting get as much of the limits as this has taken.
        let others = if backlog.limited.is_empty() { Duration::ZERO } else { paid_until - start };
        Some((owed, paid_until - now + others))
    }

    /// What `client` has left of those that it was [granted](Self::grant_savings).
    pub fn savings_of(&self, client: ClientId) -> Cost {
        self.lane.volumes.clients.get(&client).map(|it| it.savings).unwrap_or_default()
    }

    /// The next commands of `client` pass the limits at once, as far as `saved` covers them.
    /// [`Self::save_up`] has been paid that.
    pub fn grant_savings(&mut self, client: ClientId, saved: Cost) {
        self.lane.volumes.clients.entry(client).and_modify(|it| it.savings = saved);
    }
}
