//! Where a late command's time went.
//!
//! Its life is cut at the moments that the lane and the node have recorded, and each stretch is put
//! down to whatever had the command then. What nobody accounts for is unknown. A command with several
//! pieces goes by the last to be answered. One that is on time costs a comparison.

use std::time::Duration;

use ballast_cast::Cast;
use ballast_map::{Map, NodeId, Time};
use ballast_wire::client::Reply;
use ballast_wire::delay::{Blame, Crowd, Holdup, Straggler};

use crate::path::job::Job;
use crate::path::piece::Piece;

const CAUSES: usize = 8;

/// The time that late commands have lost, by cause.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally([Option<Account>; CAUSES]);

/// One cause's time, and a vote on its culprit in constant space (Boyer and Moore's).
#[derive(Clone, Copy, Debug)]
struct Account {
    micros: u64,
    leader: Blame,
    /// The leader has at least this much of the time.
    lead: u64,
}

/// Its place in a tally, and the same with no culprit.
fn cause_of(blame: Blame) -> (usize, Blame) {
    match blame {
        Blame::Unknown(_) => (0, Blame::Unknown(None)),
        Blame::Node(_) => (1, Blame::Node(None)),
        Blame::Neighbour(_) => (2, Blame::Neighbour(None)),
        Blame::Stalled(_) => (3, Blame::Stalled(None)),
        Blame::Repair => (4, blame),
        Blame::Gateway => (5, blame),
        Blame::Limit => (6, blame),
        Blame::Throttled => (7, blame),
    }
}

impl Tally {
    fn charge(&mut self, blame: Blame, time: Duration) {
        let micros = time.as_micros().clamped();
        if micros > 0 {
            self.merge(Account { micros, leader: blame, lead: micros });
        }
    }

    fn merge(&mut self, other: Account) {
        let empty = Account { micros: 0, lead: 0, ..other };
        let own = self.0[cause_of(other.leader).0].get_or_insert(empty);
        own.micros += other.micros;
        if own.leader == other.leader {
            own.lead += other.lead;
        } else if own.lead >= other.lead {
            own.lead -= other.lead;
        } else {
            (own.leader, own.lead) = (other.leader, other.lead - own.lead);
        }
    }

    /// Adds another's time to this.
    pub fn add(&mut self, other: &Self) {
        other.0.into_iter().flatten().for_each(|account| self.merge(account));
    }

    /// The cause with the most time, and its percentage. A culprit is named only if it is sure to
    /// have a third of that cause's time.
    pub fn verdict(&self) -> Option<(Blame, u8)> {
        let accounts = || self.0.iter().flatten();
        let worst = accounts().max_by_key(|account| account.micros)?;
        let blame =
            if 3 * worst.lead > worst.micros { worst.leader } else { cause_of(worst.leader).1 };
        let all: u64 = accounts().map(|account| account.micros).sum();
        Some((blame, (100 * worst.micros / all).exact()))
    }
}

/// What the lane has lately seen that may explain a command's time.
#[derive(Default)]
pub(crate) struct Evidence {
    answer: Option<Answer>,
    /// When the lane last failed to run, from and until.
    standstill: (Time, Time),
    /// That explains whatever nobody else accounts for.
    pub is_throttled: bool,
}

/// What a node has said of a request.
#[derive(Clone, Copy)]
struct Answer {
    at: Time,
    from: NodeId,
    spent_us: u32,
    holdup: Option<Holdup>,
}

/// Hands out a command's time, so that no more is charged than it took, whatever a node claims.
struct Bill<'a> {
    left: Duration,
    tally: &'a mut Tally,
}

impl Bill<'_> {
    fn charge(&mut self, blame: Blame, time: Duration) {
        let time = time.min(self.left);
        self.left -= time;
        self.tally.charge(blame, time);
    }
}

impl Piece {
    /// Notes whether the map shows that its group can take no writes.
    pub(crate) fn look_for_stall(&mut self, map: &Map) {
        let alive = self.group(map).acting.iter().filter(|node| map.is_alive(**node));
        self.has_seen_stall |= alive.count() < 2;
    }
}

impl Evidence {
    pub fn handle_reply(&mut self, now: Time, from: NodeId, reply: &Reply) {
        self.answer =
            Some(Answer { at: now, from, spent_us: reply.spent_us, holdup: reply.holdup });
    }

    /// The lane should have run at `due`, and has not until now.
    pub fn handle_standstill(&mut self, due: Time, now: Time) {
        self.standstill = (due, now);
    }

    fn stood_still(&self, from: Time, until: Time) -> Duration {
        until.min(self.standstill.1) - from.max(self.standstill.0)
    }

    /// Charges the whole life of a command, which has ended now, with `last` if a piece has ended it.
    pub fn charge(&self, tally: &mut Tally, map: &Map, now: Time, job: &Job, last: Option<&Piece>) {
        let bill = &mut Bill { left: now - job.submitted, tally };
        bill.charge(Blame::Limit, job.waits.limit);
        bill.charge(Blame::Gateway, job.waits.gateway);
        let answer = self.answer.filter(|answer| answer.at == now);
        if let Some((piece, answer)) = last.zip(answer)
            && let Some(sent) = piece.sent_to(answer.from)
        {
            let group = piece.group(map);
            let is_absent = |node: &NodeId| !map.is_alive(*node) || !group.acting.contains(node);
            let absentee = [piece.first_asked].iter().chain(&group.home).copied().find(is_absent);
            let holdup = answer.holdup.unwrap_or_default();
            let disk_of = |node, crowd| match crowd {
                _ if piece.has_seen_stall => Blame::Stalled(absentee),
                Some(Crowd::Repair) => Blame::Repair,
                Some(Crowd::Volume(other)) if other != piece.key.volume => {
                    Blame::Neighbour(Some(other))
                }
                _ => Blame::Node(Some(node)),
            };
            let disk = disk_of(answer.from, holdup.crowd);

            // Nodes that are busy have their gateways hold requests back.
            let held_back = piece.launched - job.waits.since;
            let asleep = self.stood_still(job.waits.since, piece.launched);
            bill.charge(disk, held_back - asleep);

            let unanswered = match piece.has_seen_stall {
                true => Blame::Stalled(absentee),
                false if piece.first_asked != answer.from => Blame::Node(Some(piece.first_asked)),
                false if piece.interval > piece.first_epoch => Blame::Node(absentee),
                false => Blame::Unknown(Some(answer.from)),
            };
            bill.charge(unanswered, sent - piece.launched - self.stood_still(piece.launched, sent));

            let micros = |micros: u32| Duration::from_micros(micros.into());
            let mut spent = micros(answer.spent_us);
            if let Some(Straggler { node, late_us, crowd }) = holdup.straggler {
                bill.charge(disk_of(node, crowd), micros(late_us));
                spent = spent.saturating_sub(micros(late_us));
            }
            bill.charge(disk, spent);
        }
        if self.is_throttled {
            bill.charge(Blame::Throttled, bill.left);
        }
        bill.charge(Blame::Gateway, self.stood_still(job.waits.since, now));
        bill.charge(Blame::Unknown(answer.map(|answer| answer.from)), bill.left);
    }
}

/// A command's waits before any of it may be sent.
#[derive(Clone, Copy)]
pub(crate) struct Waits {
    pub limit: Duration,
    /// For the lane to get to it, or for a snapshot or a hand-over to let it go on.
    gateway: Duration,
    /// When the wait began that it is in now.
    since: Time,
}

impl Waits {
    pub fn begin(now: Time) -> Self {
        Self { limit: Duration::ZERO, gateway: Duration::ZERO, since: now }
    }

    /// The next part of a long command is to wait for the limits.
    pub fn begin_again(&mut self, now: Time) {
        self.since = now;
    }

    /// The command passes its volume's limits, which have `allowed` that since then.
    pub fn pass(&mut self, now: Time, allowed: Time) {
        if now > self.since {
            let limit = allowed.min(now) - self.since;
            self.limit += limit;
            self.gateway += now - self.since - limit;
            self.since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(charges: impl IntoIterator<Item = (Blame, u64)>) -> Option<(Blame, u8)> {
        let mut tally = Tally::default();
        charges.into_iter().for_each(|(blame, ms)| tally.charge(blame, Duration::from_millis(ms)));
        tally.verdict()
    }

    fn node(id: u32) -> Blame {
        Blame::Node(Some(NodeId(id)))
    }

    #[test]
    fn a_node_is_named_only_if_it_stands_out_from_the_others() {
        let alike = (0..30).map(|turn| (node(turn % 5), 10));
        assert_eq!(verdict(alike.clone()), Some((Blame::Node(None), 100)));
        assert_eq!(verdict([(node(7), 700)].into_iter().chain(alike)), Some((node(7), 100)));
    }

    #[test]
    fn the_cause_is_the_one_with_the_most_time_and_not_the_most_requests() {
        let limited = [(Blame::Limit, 5); 50];
        assert_eq!(
            verdict(limited.into_iter().chain([(Blame::Repair, 750)])),
            Some((Blame::Repair, 75))
        );
        assert_eq!(verdict([]), None);
    }
}
