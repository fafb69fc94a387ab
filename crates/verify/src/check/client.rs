//! One recording client.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use ballast_cast::Cast;
use ballast_history::Stamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::footprint::Request;
use super::{Answer, Control, Event, Moment, Session, Shared, Subject, lock};
use crate::nbd::{self, Command, Connection, Reply};
use crate::pattern::{Content, Pattern, SECTOR};

const IN_FLIGHT_LIMIT: usize = 512;
const CHORES_IN_FLIGHT: usize = 8;
/// More requests than this at once on one block would make its history too costly to decide.
const OVERLAP_LIMIT: usize = 4;
/// Requests leave in volleys of up to this many, so that they race inside the system.
const VOLLEY: u32 = 5;
const RETRY: Duration = Duration::from_millis(50);
const NAP: Duration = Duration::from_millis(10);

pub struct Client {
    shared: Arc<Shared>,
    control: Arc<Mutex<Control>>,
    subject: usize,
    volume: Subject,
    rate: f64,
    random: SmallRng,
    /// Filling, until that has been sent.
    filling: Vec<Request>,
}

/// The state of one connection.
struct Line {
    session: usize,
    connection: Connection<usize>,
    /// Each with its index in the history.
    in_flight: Vec<(usize, Request, Moment)>,
    /// When the audit under way began, and the reads that it has yet to send.
    audit: Option<(Moment, Vec<Request>)>,
    next_volley: Moment,
}

impl Client {
    pub fn new(
        shared: Arc<Shared>,
        control: Arc<Mutex<Control>>,
        subject: usize,
        rate: f64,
        seed: u64,
        fills: bool,
    ) -> Self {
        let volume = lock(&shared.history).subjects[subject].clone();
        let filling = if fills { volume.footprint.filling() } else { Vec::new() };
        Self {
            shared,
            control,
            subject,
            volume,
            rate,
            random: SmallRng::seed_from_u64(seed),
            filling,
        }
    }

    pub fn run(mut self) {
        while !self.shared.over.load(SeqCst) && !lock(&self.control).retired {
            let gateway = lock(&self.control).gateway.clone();
            let asked = self.shared.now();
            let opened = Connection::open(&nbd::export_uri(&gateway, &self.volume.name));
            lock(&self.control).refusal = opened.as_ref().err().map(ToString::to_string);
            match opened {
                Ok(connection) => self.hold_session(gateway, asked, connection),
                Err(_) => thread::sleep(RETRY),
            }
        }
    }

    fn hold_session(&mut self, gateway: String, asked: Moment, connection: Connection<usize>) {
        let (subject, opened) = (self.subject, self.shared.now());
        let session = {
            let sessions = &mut lock(&self.shared.history).sessions;
            sessions.push(Session { subject, gateway, asked, opened, closed: None, broke: None });
            sessions.len() - 1
        };
        lock(&self.control).audit_wanted = opened;
        let in_flight = Vec::new();
        let result =
            self.work(Line { session, connection, in_flight, audit: None, next_volley: 0 });
        let closed = self.shared.now();
        let session = &mut lock(&self.shared.history).sessions[session];
        (session.closed, session.broke) = (Some(closed), result.err().map(|it| it.to_string()));
    }

    fn work(&mut self, mut line: Line) -> Result<(), nbd::Error> {
        while !self.shared.over.load(SeqCst) {
            let wait = self.send_more(&mut line);
            line.connection.send()?;
            if std::mem::take(&mut lock(&self.control).hang_up) {
                break;
            }
            line.connection.wait(wait)?;
            line.connection.receive(|index, reply| {
                line.in_flight.retain(|(other, ..)| *other != index);
                self.note_answer(index, reply);
            })?;
        }
        Ok(())
    }

    /// Returns how long there is nothing more to send.
    fn send_more(&mut self, line: &mut Line) -> Duration {
        let now = self.shared.now();
        if self.do_chores(line, now) {
            return NAP;
        }
        lock(&self.control).settled = line.in_flight.first().map_or(now, |(.., sent)| *sent);
        if lock(&self.control).held {
            return NAP;
        }
        if now >= line.next_volley {
            let count = self.random.random_range(1..=VOLLEY);
            let gap = self.random.random_range(0.0..2e9) * f64::from(count) / self.rate;
            line.next_volley = now + gap.clamped::<Moment>();
            for _ in 0..count {
                let request = self.volume.footprint.draw(&mut self.random);
                if line.has_room_for(&request) {
                    self.submit(line, request);
                }
            }
        }
        NAP.min(Duration::from_nanos(line.next_volley - now))
    }

    /// Fills and audits. Says whether that is still going on, which holds up the other requests.
    fn do_chores(&mut self, line: &mut Line, now: Moment) -> bool {
        {
            let mut control = lock(&self.control);
            if line.in_flight.is_empty()
                && let Some((began, _)) = line.audit.take_if(|(_, reads)| reads.is_empty())
            {
                control.audited = began;
            }
            if line.audit.is_none() && control.audited < control.audit_wanted {
                line.audit = Some((now, self.volume.footprint.audit()));
            }
        }
        while line.in_flight.len() < CHORES_IN_FLIGHT
            && let Some(request) = self.filling.pop().or_else(|| line.audit.as_mut()?.1.pop())
        {
            self.submit(line, request);
        }
        line.audit.is_some()
    }

    fn submit(&mut self, line: &mut Line, request: Request) {
        let Request { command, offset, length } = request;
        let stamp = match command {
            Command::Write => Some(self.shared.last_stamp.fetch_add(1, SeqCst) + 1),
            Command::Trim | Command::WriteZeroes => Some(Stamp::ZEROES.0),
            Command::Read => None,
        };
        let stamps = stamp.iter().map(|stamp| (*stamp, length / SECTOR.exact::<u32>())).collect();
        let (session, sent, answer) = (line.session, self.shared.now(), Answer::None);
        let index = {
            let events = &mut lock(&self.shared.history).events;
            events.push(Event { session, command, offset, length, sent, answer, stamps });
            events.len() - 1
        };
        line.in_flight.push((index, request, sent));
        let data = line.connection.submit(command, offset, length, index);
        Pattern::of(&self.volume.name).fill(offset, Stamp(stamp.unwrap_or(0)), data);
    }

    fn note_answer(&self, index: usize, reply: Reply) {
        let now = self.shared.now();
        let event = &mut lock(&self.shared.history).events[index];
        event.answer =
            reply.map_or_else(|number| Answer::Error(now, number), |_| Answer::Done(now));
        let data = reply.unwrap_or_default();
        for content in Pattern::of(&self.volume.name).identify(event.offset, data) {
            let stamp = if let Content::Intact(stamp) = content { stamp.0 } else { Event::GARBAGE };
            match event.stamps.last_mut() {
                Some((last, sectors)) if *last == stamp => *sectors += 1,
                _ => event.stamps.push((stamp, 1)),
            }
        }
    }
}

impl Line {
    fn has_room_for(&self, request: &Request) -> bool {
        let overlapping = self.in_flight.iter().filter(|(_, other, _)| other.shares_block(request));
        self.in_flight.len() < IN_FLIGHT_LIMIT && overlapping.count() < OVERLAP_LIMIT
    }
}
