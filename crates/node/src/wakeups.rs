//! Groups that have asked to be stirred: once a record is durable, or at some time.

use std::collections::{BTreeSet, VecDeque};

use ballast_map::{GroupId, Time};
use ballast_store::Ticket;

#[derive(Default)]
pub(crate) struct Wakeups {
    journalling: VecDeque<(Ticket, GroupId)>,
    alarms: BTreeSet<(Time, GroupId)>,
}

impl Wakeups {
    pub fn when_durable(&mut self, ticket: Ticket, group: GroupId) {
        self.journalling.push_back((ticket, group));
    }

    /// For a deadline that cannot wait for the tick.
    pub fn at(&mut self, time: Time, group: GroupId) {
        self.alarms.insert((time, group));
    }

    pub fn poll_timeout(&self) -> Time {
        self.alarms.first().map_or(Time::NEVER, |(time, _)| *time)
    }

    /// The next group that is due, given how far the journal is durable.
    pub fn poll(&mut self, now: Time, durable: Ticket) -> Option<GroupId> {
        if let Some((_, group)) = self.journalling.pop_front_if(|(ticket, _)| *ticket <= durable) {
            return Some(group);
        }
        (self.poll_timeout() <= now).then(|| self.alarms.pop_first())?.map(|(_, group)| group)
    }
}
