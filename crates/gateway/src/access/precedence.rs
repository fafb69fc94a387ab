//! Keeps an older connection's write from landing on a newer one's, where nothing shows whether the
//! older one's client is alive.
//!
//! A proxy answers for its client, dead or alive, and may hold its last write for any time. So such a
//! connection *yields*: it is closed where its write could undo a successor's. Its writes that are under
//! way are guarded (`drain`), so a newer connection's cannot overtake them either.
//!
//! On loopback, one service's connections may overwrite each other, as a benchmark's do. They yield once a
//! client of another service has come, since they may be a tunnel's.
//!
//! A connection that has had the bare name beside an attachment's writer never writes, since what it has
//! read may be out of date. That lasts beyond the attachment.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ballast_map::Time;
use ballast_wire::control::{Door, Grant, split_token};

use super::suspects::Suspicion;
use crate::Gateway;
use crate::guest::{ClientId, Command, Event};
use crate::slot::VolumeSlot;

/// How many ranges are remembered for a volume, at about 40 bytes each. Beyond that they are joined.
const MAX_RANGES: usize = 4096;

/// When a connection is closed in favour of a newer one to the same volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Yields {
    /// Never. Its transport knows whether its client is alive.
    #[default]
    Never,
    /// When it writes bytes that a newer one has written.
    OnOverlap,
    /// When a newer one with the same token first writes, since an attachment has only one client.
    ToAnyWriter,
}

/// A connection's place among those of its volume, which it keeps through a reload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Rank {
    /// Greater for a newer one.
    number: u64,
    /// A newer one has written. The next program does not learn where.
    is_overtaken: bool,
    /// It may only read. This is set only on the way through a reload.
    #[serde(default)]
    is_reader: bool,
    /// Its next write is its first. The same.
    #[serde(default)]
    is_unwritten: bool,
    /// It is on loopback, and a client of another service has come since.
    #[serde(default)]
    may_be_tunnel: bool,
}

#[derive(Default)]
pub struct Precedence {
    ranks: BTreeMap<ClientId, (Rank, Yields)>,
    /// Of those that have one.
    tokens: BTreeMap<ClientId, String>,
    /// Those that have stood beside an attachment's writer.
    pub readers: BTreeSet<ClientId>,
    last_number: u64,
    /// The numbers of the oldest that yield in each way, so that other writes cost two comparisons.
    oldest_on_overlap: Option<u64>,
    oldest_to_any_writer: Option<u64>,
    written: Written,
}

impl Precedence {
    /// Whether the client's writes must stay ahead of later ones.
    pub fn is_guarded(&self, client: ClientId) -> bool {
        self.oldest_on_overlap.is_some()
            && self.ranks.get(&client).is_some_and(|(rank, yields)| {
                *yields == Yields::OnOverlap && rank.number < self.last_number
            })
    }

    /// Whether it has been told to write through one connection only.
    pub fn is_single(&self, client: ClientId) -> bool {
        self.ranks.get(&client).is_some_and(|(_, yields)| *yields != Yields::Never)
    }

    /// One that is still in its handshake has no rank.
    pub fn is_older(&self, one: ClientId, other: ClientId) -> bool {
        let number = |client| self.ranks.get(&client).map(|(rank, _)| rank.number);
        number(one).zip(number(other)).map_or(one < other, |(one, other)| one < other)
    }

    pub fn remove(&mut self, client: ClientId) {
        self.tokens.remove(&client);
        self.readers.remove(&client);
        if self.ranks.remove(&client).is_some() {
            self.review();
        }
    }

    fn add(&mut self, client: ClientId, yields: Yields, kept: Option<Rank>) {
        let rank = kept.unwrap_or(Rank { number: self.last_number + 1, ..Rank::default() });
        self.readers.extend(rank.is_reader.then_some(client));
        self.last_number = self.last_number.max(rank.number);
        self.ranks
            .insert(client, (rank, if rank.may_be_tunnel { Yields::OnOverlap } else { yields }));
        self.review();
    }

    /// These yield to every later connection. They get one number, so that they do not to each other.
    fn doubt(&mut self, clients: &[ClientId]) {
        for client in clients {
            if let Some((rank, yields @ Yields::Never)) = self.ranks.get_mut(client) {
                (rank.number, rank.may_be_tunnel) = (self.last_number, true);
                *yields = Yields::OnOverlap;
            }
        }
    }

    fn review(&mut self) {
        let oldest = |way| {
            let all = self.ranks.values().filter(|(_, yields)| *yields == way);
            all.map(|(rank, _)| rank.number).min()
        };
        (self.oldest_on_overlap, self.oldest_to_any_writer) =
            (oldest(Yields::OnOverlap), oldest(Yields::ToAnyWriter));
        self.written.forget_up_to(self.oldest_on_overlap.unwrap_or(u64::MAX));
    }

    /// Returns the clients that this write closes, which may be its own.
    fn judge(&mut self, client: ClientId, range: Range<u64>) -> Vec<ClientId> {
        if self.oldest_on_overlap.is_none() && self.oldest_to_any_writer.is_none() {
            return Vec::new();
        }
        let Some(&(Rank { number, is_overtaken, .. }, yields)) = self.ranks.get(&client) else {
            return Vec::new();
        };
        if yields == Yields::OnOverlap && (is_overtaken || self.written.newest(&range) > number) {
            return vec![client];
        }
        if self.oldest_on_overlap.is_some_and(|oldest| oldest < number) {
            self.written.insert(range, number);
        }
        if self.oldest_to_any_writer.is_none_or(|oldest| oldest >= number) {
            return Vec::new();
        }
        let older = self.ranks.iter().filter(|(other, (rank, yields))| {
            rank.number < number
                && *yields == Yields::ToAnyWriter
                && self.tokens.get(other) == self.tokens.get(&client)
        });
        older.map(|(other, _)| *other).collect()
    }
}

/// For each byte, the number of the newest connection that has written it, or a greater number.
#[derive(Default)]
struct Written(BTreeMap<u64, Run>);

#[derive(Clone, Copy)]
struct Run {
    end: u64,
    number: u64,
}

impl Written {
    /// From the last to the first.
    fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = (u64, Run)> {
        let before_end = self.0.range(..range.end).rev().map(|(start, run)| (*start, *run));
        before_end.take_while(|(_, run)| run.end > range.start)
    }

    fn newest(&self, range: &Range<u64>) -> u64 {
        self.overlapping(range).map(|(_, run)| run.number).max().unwrap_or(0)
    }

    fn insert(&mut self, range: Range<u64>, number: u64) {
        let number = number.max(self.newest(&range));
        for (start, run) in self.overlapping(&range).collect::<Vec<_>>() {
            self.0.remove(&start);
            if start < range.start {
                self.0.insert(start, Run { end: range.start, ..run });
            }
            if run.end > range.end {
                self.0.insert(range.end, run);
            }
        }
        self.0.insert(range.start, Run { end: range.end, number });
        if self.0.len() > MAX_RANGES {
            self.coarsen();
        }
    }

    /// Joins half of the neighbours: first those of one writer, and of those the nearest. So writers
    /// that keep to their own parts of the volume never come to overlap.
    fn coarsen(&mut self) {
        let runs: Vec<_> = std::mem::take(&mut self.0).into_iter().collect();
        let cost = |at: usize| {
            let ((_, before), (start, run)) = (runs[at - 1], runs[at]);
            (before.number != run.number, start - before.end, at)
        };
        let mut costs: Vec<_> = (1..runs.len()).map(cost).collect();
        let dearest = *costs.select_nth_unstable(runs.len() / 2).1;
        let mut joined = vec![runs[0]];
        for (at, &(start, run)) in runs.iter().enumerate().skip(1) {
            match joined.last_mut() {
                Some((_, last)) if cost(at) <= dearest => {
                    *last = Run { end: run.end, number: last.number.max(run.number) };
                }
                _ => joined.push((start, run)),
            }
        }
        self.0 = joined.into_iter().collect();
    }

    fn forget_up_to(&mut self, number: u64) {
        self.0.retain(|_, run| run.number > number);
    }
}

impl Gateway {
    /// Makes an open client of this `export` its volume's newest, or gives it the rank that it had before a reload. One
    /// that must yield gets [`Event::Dropped`].
    pub fn rank(&mut self, client: ClientId, export: &str, yields: Yields, kept: Option<Rank>) {
        let Some(own) = self.lane.volumes.clients.get_mut(&client) else { return };
        if kept.is_some_and(|it| !it.is_unwritten) {
            own.entry.last_write = own.entry.last_write.max(1);
        }
        let slot = own.volume;
        let volume = &mut self.lane.volumes[slot];
        if kept.is_none() && volume.grant().is_some_and(|it| it.exclusive) {
            volume.precedence.doubt(&volume.presence.foreign_to(client));
        }
        let precedence = &mut volume.precedence;
        precedence.tokens.extend(split_token(export).1.map(|token| (client, token.to_owned())));
        precedence.add(client, yields, kept);
        self.commands.guard_writes(&mut self.lane, slot);
    }

    /// What [`Gateway::rank`] is to be given after a reload.
    pub fn rank_of(&self, client: ClientId) -> Option<Rank> {
        let own = self.lane.volumes.clients.get(&client)?;
        let volume = &self.lane.volumes[own.volume];
        let Precedence { ranks, written, readers, .. } = &volume.precedence;
        let &(rank @ Rank { number, is_overtaken, .. }, _) = ranks.get(&client)?;
        let is_overtaken = is_overtaken || written.newest(&(0..u64::MAX)) > number;
        let is_reader = readers.contains(&client)
            || volume.doors.suspects.get(&client) == Some(&Suspicion::Copy)
            || volume.doors.copies.iter().any(|(_, target)| *target == client);
        Some(Rank { is_overtaken, is_reader, is_unwritten: !own.entry.has_written(), ..rank })
    }

    /// This client of a bare name is no domain. If that has led it to one's private volume, it only reads.
    pub fn note_stranger(&mut self, client: ClientId) {
        let Some(&Door { token: Some(_), is_target, .. }) = self.door_of(client) else { return };
        let volume = &mut self.lane.volumes.all[self.lane.volumes.clients[&client].volume.0];
        if is_target || volume.grant().is_some_and(|it| it.exclusive) {
            volume.precedence.readers.insert(client);
        }
    }

    /// To be called whenever the volume has new clients or a new grant.
    pub(crate) fn note_readers(&mut self, slot: VolumeSlot) {
        let (volume, clients) = (&mut self.lane.volumes.all[slot.0], &self.lane.volumes.clients);
        let Some(Grant { doors, exclusive: true, .. }) = volume.grant() else { return };
        let has_writer = doors.iter().any(|it| it.token.is_some() && it.may_write);
        let plain = doors.iter().find(|it| has_writer && it.is_bare && it.token.is_none());
        let Some(plain) = plain.map(|it| it.id) else { return };
        let beside = volume.clients.iter().filter(|it| clients[*it].entry.door == plain);
        volume.precedence.readers.extend(beside);
        let parked = volume.doors.parked.iter().filter(|it| it.door == plain);
        parked.for_each(|it| self.commands.deny(it.job));
    }

    /// Why this client may not give this command, if it may not.
    pub(crate) fn objection_to(&self, client: ClientId, command: &Command) -> Option<&'static str> {
        if !command.is_write() {
            return None;
        }
        let volume = &self.lane.volumes[self.lane.volumes.clients.get(&client)?.volume];
        if volume.precedence.readers.contains(&client) {
            return Some("this client of the bare name only reads. Give it an attachment");
        }
        let is_copy = volume.doors.suspects.get(&client) == Some(&Suspicion::Copy);
        is_copy.then_some("a migration would copy a volume onto itself")
    }

    /// Closes the clients that must yield to this command, or its own client.
    pub(crate) fn enforce_precedence(&mut self, now: Time, client: ClientId, command: &Command) {
        if !command.is_write() {
            return;
        }
        let Some(slot) = self.lane.volumes.clients.get(&client).map(|it| it.volume) else { return };
        let range = command.range();
        if range.is_empty() {
            return;
        }
        let closed = self.lane.volumes[slot].precedence.judge(client, range);
        if !closed.contains(&client) {
            self.oust_other_machines(now, slot, client);
        }
        for closed in closed {
            let volume = &self.lane.volumes[slot].name;
            tracing::warn!(volume, "closing a connection whose writes could undo a newer one's");
            self.close(now, closed);
            self.lane.events.push_back(Event::Dropped { client: closed });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Scatters the numbers below 2^16.
    fn scattered(step: u64) -> u64 {
        step * 40_503 % (1 << 16)
    }

    #[test]
    fn no_write_is_forgotten_however_many_there_are() {
        let (mut written, mut truth) = (Written::default(), vec![0; (1 << 19) + 16]);
        for step in 0..40_000 {
            let (start, number) = (scattered(step) * 8, step % 7 + 1);
            let range = start..start + step % 13 + 1;
            written.insert(range.clone(), number);
            for byte in range.map(|it| usize::try_from(it).unwrap()) {
                truth[byte] = number.max(truth[byte]);
            }
            assert!(written.0.len() <= MAX_RANGES);
        }
        assert!((0..).zip(truth).all(|(byte, it)| written.newest(&(byte..byte + 1)) >= it));
    }

    #[test]
    fn writers_that_keep_to_their_own_parts_are_never_closed() {
        let mut precedence = Precedence::default();
        (0..4).for_each(|job| precedence.add(ClientId(job), Yields::OnOverlap, None));
        for (step, job) in (0..100_000).flat_map(|step| (0..4).map(move |job| (step, job))) {
            let start = ((job << 16) + scattered(step)) * 4096;
            assert_eq!(precedence.judge(ClientId(job), start..start + 4096), []);
        }
        assert_eq!(precedence.judge(ClientId(0), 1 << 28..(1 << 28) + 1), [ClientId(0)]);
    }
}
