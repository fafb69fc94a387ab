//! Everything that guests asked and were told, and the check that each block was linearizable.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use ballast_cast::Cast;
use ballast_gateway::{Answer, Command, CommandError, Segment};
use ballast_history::{Kind, Op, Outcome, Stamp, Violation, check_block};
use ballast_map::{GatewayId, Time};

use super::sector::{self, BLOCK_SECTORS, SECTOR_SIZE};
use super::snapshots::{Genealogy, volume_of};
use crate::world::Connection;

/// Names a request. They are numbered from one, in order of submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestNumber(pub u64);

/// What a guest's request does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It reads its sectors.
    Read,
    /// Its sectors get the request's number as their stamp.
    Write,
    /// It makes them read as zeroes.
    Zero,
}

/// One request of a guest, and what became of it.
#[derive(Clone, Debug)]
pub struct Request {
    /// Its number, which is also the stamp of what it writes.
    pub number: RequestNumber,
    /// The connection that it was sent on.
    pub connection: Connection,
    /// What it does.
    pub intent: Intent,
    /// The sectors of the volume that it covers.
    pub sectors: Range<u64>,
    /// When it was submitted.
    pub start: Time,
    /// When it was answered and how, if it was.
    pub answer: Option<(Time, Result<(), CommandError>)>,
    /// What a read saw in each sector.
    pub seen: Vec<Stamp>,
}

#[derive(Clone)]
struct Session {
    /// See [`Genealogy::life_of`].
    volume: Arc<str>,
    gateway: GatewayId,
    /// Zero if it fences nobody.
    opened: Time,
    /// When the first connection opened that none of this one's writes may land behind.
    fenced: Time,
    /// The same, among the connections on its own gateway.
    fenced_locally: Time,
    /// When it began to open. Zero if it fences nobody.
    asked: Time,
    /// When a migration's other side fenced a connection of its own, while this one was opening.
    raced: Time,
    /// The moment before it closed.
    closed: Time,
}

/// Which connections fence which.
#[derive(Clone, Copy)]
enum Scope {
    /// On a volume that was never shared, each fences all its forerunners.
    Everyone,
    /// Only the fences among this gateway's connections count.
    Gateway(GatewayId),
    /// Each fences those that had closed, on any gateway, when it began to open.
    Closed,
}

/// Every connection and request of a run.
#[derive(Default)]
pub struct History {
    sessions: Vec<Session>,
    requests: Vec<Request>,
    /// On these volumes a connection fences only those that have closed.
    pub(crate) ever_shared: BTreeSet<String>,
    /// What the model is told of snapshots, clones and rollbacks.
    pub genealogy: Genealogy,
}

/// The requests that touched each block that matters.
pub(super) type Blocks<'a> = BTreeMap<(&'a str, u64), Vec<&'a Request>>;

impl Request {
    /// What it leaves in its sectors, if it changes them.
    pub fn stamp(&self) -> Option<Stamp> {
        match self.intent {
            Intent::Read => None,
            Intent::Write => Some(Stamp(self.number.0)),
            Intent::Zero => Some(Stamp::ZEROES),
        }
    }

    /// When it succeeded, if it did.
    pub fn done(&self) -> Option<Time> {
        self.answer.and_then(|(end, result)| result.ok().map(|()| end))
    }

    /// The blocks that it touches.
    pub fn blocks(&self) -> Range<u64> {
        self.sectors.start / BLOCK_SECTORS..self.sectors.end.div_ceil(BLOCK_SECTORS)
    }
}

impl History {
    /// The request with this number.
    pub fn request(&self, number: RequestNumber) -> &Request {
        &self.requests[number.0.exact::<usize>() - 1]
    }

    /// Every request, in order of submission.
    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    /// Panics unless every block was linearizable, and no gateway wrote behind its successor.
    pub fn check(&self) {
        self.check_rollbacks();
        self.with_snapshots().check_blocks();
    }

    /// The volume or snapshot that a request was for. See [`Genealogy::life_of`].
    pub(super) fn life_of(&self, request: &Request) -> &str {
        &self.sessions[request.connection.0].volume
    }

    /// A copy that lacks the requests to some volumes, so its requests are no longer found by number.
    pub(super) fn without(&self, is_left_out: impl Fn(&str) -> bool) -> Self {
        let kept = self.requests.iter().filter(|request| !is_left_out(self.life_of(request)));
        let (sessions, ever_shared) = (self.sessions.clone(), self.ever_shared.clone());
        Self { sessions, requests: kept.cloned().collect(), ever_shared, ..Self::default() }
    }

    pub(super) fn add_request(&mut self, request: Request) {
        self.requests.push(request);
    }

    fn check_blocks(&self) {
        for ((volume, block), requests) in self.by_block(Intent::Read) {
            if self.ever_shared.contains(volume_of(volume)) {
                let gateways = requests.iter().map(|it| self.sessions[it.connection.0].gateway);
                for gateway in gateways.collect::<BTreeSet<_>>() {
                    self.check_block(volume, block, &requests, Scope::Gateway(gateway));
                }
                self.check_block(volume, block, &requests, Scope::Closed);
            } else {
                self.check_block(volume, block, &requests, Scope::Everyone);
                self.check_successors(&requests);
                // A race with the other side excuses nothing on the connection's own gateway.
                let sessions = requests.iter().map(|it| &self.sessions[it.connection.0]);
                let raced = sessions.filter(|it| it.raced < it.opened).map(|it| it.gateway);
                for gateway in raced.collect::<BTreeSet<_>>() {
                    self.check_block(volume, block, &requests, Scope::Gateway(gateway));
                }
            }
        }
    }

    fn check_block(&self, volume: &str, block: u64, requests: &[&Request], scope: Scope) {
        let ops: Vec<Op> = requests.iter().map(|request| self.op(request, block, scope)).collect();
        if let Err(violation) = check_block(&ops) {
            let (Violation::NotLinearizable(at) | Violation::Undecided(at)) = violation;
            let near = &requests[at.saturating_sub(12)..requests.len().min(at + 8)];
            let near: Vec<String> = near.iter().map(|request| request.timed()).collect();
            let (culprit, near) = (requests[at], near.join("\n"));
            panic!("not linearizable: block {block} of {volume}: {violation}, {culprit}\n{near}");
        }
    }

    pub(crate) fn connect(&mut self, volume: Arc<str>, gateway: GatewayId) -> Connection {
        self.add_session(self.genealogy.life_of(&volume), gateway)
    }

    pub(super) fn add_session(&mut self, volume: Arc<str>, gateway: GatewayId) -> Connection {
        let (opened, fenced, fenced_locally) = (Time(0), Time::NEVER, Time::NEVER);
        let (asked, closed) = (Time(0), Time::NEVER);
        self.sessions.push(Session {
            volume,
            gateway,
            opened,
            fenced,
            fenced_locally,
            asked,
            raced: Time::NEVER,
            closed,
        });
        Connection(self.sessions.len() - 1)
    }

    pub(crate) fn opened(&mut self, now: Time, connection: Connection, asked: Time) {
        let session = &mut self.sessions[connection.0];
        (session.opened, session.asked) = (now, asked);
    }

    /// `connection` has just opened beside these `others`, which are on a migration's other side.
    pub(crate) fn opened_beside<'a>(
        &mut self,
        connection: Connection,
        others: impl Iterator<Item = &'a Connection>,
    ) {
        let asked = self.sessions[connection.0].asked;
        let fences = others.map(|it| self.sessions[it.0].fenced_locally).filter(|at| *at >= asked);
        self.sessions[connection.0].raced = fences.min().unwrap_or(Time::NEVER);
    }

    pub(crate) fn closed(&mut self, now: Time, connection: Connection) {
        self.sessions[connection.0].closed = Time(now.0 - 1);
    }

    /// No write of `connection` may land behind a request of one that opens from now on.
    pub(crate) fn fence(&mut self, now: Time, connection: Connection, by: GatewayId) {
        let (session, before) = (&mut self.sessions[connection.0], Time(now.0 - 1));
        session.fenced = session.fenced.min(before);
        if session.gateway == by {
            session.fenced_locally = session.fenced_locally.min(before);
        }
    }

    pub(crate) fn begin(
        &mut self,
        start: Time,
        connection: Connection,
        intent: Intent,
        sectors: Range<u64>,
    ) -> (RequestNumber, Command) {
        let number = RequestNumber(self.requests.len() as u64 + 1);
        let offset = sectors.start * SECTOR_SIZE as u64;
        let len = (sectors.end - sectors.start) * SECTOR_SIZE as u64;
        let command = match intent {
            Intent::Read => Command::Read { offset, len: len.exact::<u32>() },
            Intent::Zero => Command::Zero { offset, len },
            Intent::Write => {
                Command::Write { offset, data: sector::fill(Stamp(number.0), sectors.clone()) }
            }
        };
        let (answer, seen) = Default::default();
        self.requests.push(Request { number, connection, intent, sectors, start, answer, seen });
        (number, command)
    }

    pub(crate) fn finish(
        &mut self,
        now: Time,
        number: RequestNumber,
        result: Result<Answer, CommandError>,
    ) {
        let request = &mut self.requests[number.0.exact::<usize>() - 1];
        assert!(request.answer.is_none(), "a second answer to {request}");
        if let Ok(Answer::Read(segments)) = &result {
            for segment in segments {
                let next = request.sectors.start + request.seen.len() as u64;
                match segment {
                    Segment::Data(data) => request.seen.extend(sector::stamps(next, data)),
                    Segment::Hole(len) => {
                        request.seen.resize(
                            request.seen.len() + *len as usize / SECTOR_SIZE,
                            Stamp::ZEROES,
                        );
                    }
                }
            }
            assert_eq!(request.seen.len(), request.sectors.clone().count(), "a short read");
        }
        request.answer = Some((now, result.map(drop)));
    }

    /// The blocks that some request with this intent touched.
    pub(super) fn by_block(&self, intent: Intent) -> Blocks<'_> {
        let volume = |request: &Request| &*self.sessions[request.connection.0].volume;
        let chosen = self.requests.iter().filter(|request| request.intent == intent);
        let keys: BTreeSet<_> =
            chosen.flat_map(|it| it.blocks().map(|block| (volume(it), block))).collect();
        let mut blocks: Blocks = keys.into_iter().map(|key| (key, Vec::new())).collect();
        for request in &self.requests {
            let (volume, Range { start, end }) = (volume(request), request.blocks());
            blocks.range_mut((volume, start)..(volume, end)).for_each(|(_, all)| all.push(request));
        }
        blocks
    }

    fn op(&self, request: &Request, block: u64, scope: Scope) -> Op {
        let session = &self.sessions[request.connection.0];
        let (connected, fenced) = match scope {
            Scope::Everyone => (session.opened.min(session.raced), session.fenced),
            Scope::Gateway(gateway) if gateway == session.gateway => {
                (session.opened, session.fenced_locally)
            }
            Scope::Gateway(_) => (Time(0), Time::NEVER),
            Scope::Closed => (session.asked, session.closed),
        };
        let base = block * BLOCK_SECTORS;
        let within = |sector: u64| sector.saturating_sub(base).min(BLOCK_SECTORS) as usize;
        let seen = |at: usize| {
            let index = (base + at as u64).checked_sub(request.sectors.start);
            index
                .and_then(|index| request.seen.get(index.exact::<usize>()))
                .copied()
                .unwrap_or_default()
        };
        Op {
            connected: connected.0,
            start: request.start.0,
            sectors: within(request.sectors.start)..within(request.sectors.end),
            kind: request
                .stamp()
                .map_or_else(|| Kind::Read(std::array::from_fn(seen)), Kind::Write),
            outcome: match request.answer {
                Some((end, Ok(()))) => Outcome::Done(end.0),
                Some((end, Err(_))) => Outcome::Failed(end.0),
                None => Outcome::Unknown { fenced: fenced.0 },
            },
        }
    }

    /// Such a write would be linearizable, but the volume's new owner does not expect it.
    fn check_successors(&self, requests: &[&Request]) {
        let session = |request: &Request| &self.sessions[request.connection.0];
        let writes = requests.iter().filter(|it| it.stamp().is_some() && it.done().is_some());
        for write in writes.filter(|write| write.start > session(write).fenced) {
            let mut successors = requests.iter().filter(|it| {
                session(it).opened > session(write).fenced
                    && session(it).gateway != session(write).gateway
            });
            if let Some(earlier) =
                successors.find(|it| it.done().is_some_and(|end| end < write.start))
            {
                panic!("an ended gateway wrote behind its successor: {write}, after {earlier}");
            }
        }
    }
}

impl Request {
    fn timed(&self) -> String {
        let seconds = |time: Time| (time - Time(0)).as_secs_f64();
        let end = self.answer.map_or(f64::INFINITY, |(end, _)| seconds(end));
        format!("  {:.6} to {end:.6}: {self}", seconds(self.start))
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, connection, intent, sectors, .. } = self;
        write!(f, "#{} on {connection:?}: {intent:?} {sectors:?}", number.0)?;
        let runs = self.seen.chunk_by(PartialEq::eq);
        match self.answer {
            None => Ok(()),
            Some((_, Err(error))) => write!(f, " failed: {error}"),
            Some((_, Ok(()))) if self.seen.is_empty() => write!(f, " done"),
            Some((_, Ok(()))) => {
                let runs: Vec<_> =
                    runs.map(|run| format!("{} of #{}", run.len(), run[0].0)).collect();
                write!(f, " saw {}", runs.join(", "))
            }
        }
    }
}
