//! Which link reaches each peer, and what waits to go over it.
//!
//! A peer dials only when it has no link, so a new link replaces an old one of the same direction.
//! One of the other direction may be a dial that crossed ours. Closing either could lose messages,
//! so both stay and both are read, and each side sends on one.

mod ration;
mod scout;

use std::collections::VecDeque;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use ballast_map::{Format, Peer, Time};
use ballast_transport::{Endpoint, budget};
use ballast_wire::{Backlog, Message, frame};
use mio::event::Event;
use mio::{Interest, Registry, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use self::ration::Ration;
use self::scout::Scouting;
use super::connector::{Connector, Dial, Outcome};
use super::link::{Direction, Link, LinkError, READ_AT_ONCE};
use super::socket;
use crate::{Keyring, now};

/// Two dials that finish this close together have crossed. Any later, and the peer dialled because
/// it had lost the older link.
const CROSSING: Duration = Duration::from_secs(1);
/// A message after this long a silence means news of the peer, such as that a cut has healed. It
/// does not wait for the next try of a dial or a retransmission that began before.
const FRESH_INTEREST: Duration = Duration::from_millis(500);
/// Only after so many sends with no answer is the kernel asked whether a link has stalled.
const SUSPECT_AFTER: u8 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(200);
const BACKOFF_WHEN_REJECTED: Duration = Duration::from_secs(1);

/// A leader may have thousands of links to read. Monitors' come first, and its timers run between.
const READS_IN_A_TURN: usize = 1024;

/// How long a link that was made to ask for a key is kept.
const BRIEF: Duration = Duration::from_secs(3);

/// Something that the links have brought.
#[expect(clippy::large_enum_variant, reason = "nearly every input is a message")]
pub enum LinkInput {
    /// With its sender, and the serial of the certificate that the sender showed.
    Message((Peer, u64), Message),
    /// A link has opened to this peer, which knows the formats up to this one.
    Hello(Peer, Format),
    /// The link to this peer was closed, or could not be made.
    Lost(Peer),
}

/// A link's place in the slab, and its token.
type Key = usize;

struct Open {
    link: Link,
    since: Time,
    is_unread: bool,
    /// Its hello has been passed on.
    is_announced: bool,
    /// The end of the stream follows its bytes, and will cause no further event.
    is_ending: bool,
    /// How many sends there have been since the last read, and when the last was.
    unanswered: (u8, Time),
    scouting: Scouting,
}

impl Open {
    fn send(&mut self, now: Time, frames: &[u8]) -> Result<(), LinkError> {
        self.unanswered = (self.unanswered.0.saturating_add(1), now);
        self.link.send(frames)
    }

    fn is_on_dead_flow(&mut self, now: Time) -> bool {
        self.link.direction == Direction::Dialled && self.scouting.is_dead(now, &self.link.stream)
    }

    fn has_long_stalled(&self, now: Time) -> bool {
        let (sends, last) = self.unanswered;
        sends >= SUSPECT_AFTER
            && now - last >= FRESH_INTEREST
            && socket::is_backing_off(&self.link.stream)
    }
}

#[derive(Default)]
struct Route {
    sending: Option<Key>,
    other: Option<Key>,
    /// This turn's frames; or, without a link, all that wait for one.
    unsent: Vec<u8>,
    /// What waited for the peer when that was last counted.
    counted: usize,
    is_dialling: bool,
    /// While dialling: when there was last something to send.
    wanted: Time,
    backoff: Duration,
    /// Counted from the last failure, so that a peer that has since come back is dialled at once.
    next_dial: Time,
}

pub struct Links {
    me: Peer,
    /// The sum of the routes' `counted`. What waits for a monitor is left out, so that no crowd of
    /// others can keep the monitors from each other.
    queued: usize,
    /// The sum of the links' unfinished frames.
    unfinished: usize,
    registry: Registry,
    connector: Connector,
    keyring: Keyring,
    open: Slab<Open>,
    routes: FxHashMap<Peer, Route>,
    unread: VecDeque<Key>,
    ration: Option<Ration>,
    /// The links that were made only to ask for a key, oldest first.
    brief: VecDeque<Key>,
    disconnected: Vec<Peer>,
    /// Peers whose `unsent` has just ceased to be empty.
    addressed: Vec<Peer>,
    scratch: Vec<u8>,
}

impl Links {
    pub fn new(me: Peer, keyring: Keyring, connector: Connector, registry: Registry) -> Self {
        Self {
            me,
            queued: 0,
            unfinished: 0,
            registry,
            connector,
            keyring,
            open: Slab::new(),
            routes: FxHashMap::default(),
            unread: VecDeque::new(),
            ration: None,
            brief: VecDeque::new(),
            disconnected: Vec::new(),
            addressed: Vec::new(),
            scratch: vec![0; READ_AT_ONCE],
        }
    }

    /// Whether [`Links::receive`] has work that no event will announce.
    pub fn has_input(&self) -> bool {
        !self.unread.is_empty() || !self.disconnected.is_empty()
    }

    /// From now on, reads no faster than this from any one node or gateway.
    pub fn ration(&mut self, bytes_per_second: u64) {
        self.ration = Some(Ration::new(bytes_per_second));
    }

    /// When a link that has had its ration may be read again.
    pub fn ration_due(&self) -> Time {
        self.ration.as_ref().map_or(Time::NEVER, Ration::due)
    }

    /// All that waits for `peer`, here and in the kernel.
    pub fn backlog(&self, peer: Peer) -> Option<Backlog> {
        let route = self.routes.get(&peer)?;
        let link = &self.open[route.sending?].link;
        let in_kernel = socket::backlog(&link.stream);
        Some(Backlog { bytes: route.unsent.len() + link.backlog() + in_kernel.bytes, ..in_kernel })
    }

    pub fn handle_event(&mut self, key: Key, event: &Event) {
        let Some(open) = self.open.get_mut(key) else { return };
        open.is_ending |= event.is_error() || event.is_read_closed();
        if (event.is_readable() || open.is_ending) && !mem::replace(&mut open.is_unread, true) {
            match open.link.peer {
                Peer::Monitor(_) => self.unread.push_front(key),
                _ => self.unread.push_back(key),
            }
        }
        if event.is_writable() && !open.is_ending {
            let peer = open.link.peer;
            if let Err(error) = open.link.flush() {
                self.fail(key, &error);
            }
            self.recount(peer);
        }
    }

    pub fn receive(&mut self, now: Time, mut handle: impl FnMut(LinkInput)) {
        while let Some(outcome) = self.connector.poll_outcome() {
            match outcome {
                Outcome::Linked(link) => self.adopt(now, *link),
                Outcome::Unreachable(peer) => self.handle_failed_dial(peer, FIRST_BACKOFF),
                Outcome::Rejected(peer) => self.handle_failed_dial(peer, BACKOFF_WHEN_REJECTED),
            }
        }
        while let Some(&key) =
            self.brief.front().filter(|&&key| now - self.open[key].since >= BRIEF)
        {
            self.close(key);
        }
        // The loss of an old link comes before whatever its replacement brings.
        self.report_disconnects(&mut handle);
        self.ration.iter_mut().for_each(|ration| ration.release(now, &mut self.unread));
        for _ in 0..self.unread.len().min(READS_IN_A_TURN) {
            if let Some(key) = self.unread.pop_front() {
                self.read(now, key, &mut handle);
                self.shed_unfinished();
            }
        }
        self.report_disconnects(&mut handle);
    }

    /// Sends what has been queued, dialling where there is no link.
    pub fn transmit(&mut self, now: Time, address_of: impl Fn(Peer) -> Option<SocketAddr>) {
        let mut addressed = mem::take(&mut self.addressed);
        for peer in addressed.drain(..) {
            if !self.send(now, peer) {
                self.dial(peer, address_of(peer));
            }
            self.recount(peer);
        }
        self.addressed = addressed;
    }

    fn read(&mut self, now: Time, key: Key, handle: &mut impl FnMut(LinkInput)) {
        let open = &mut self.open[key];
        let peer = open.link.peer;
        if self.ration.as_mut().is_some_and(|ration| ration.hold(now, peer, key)) {
            return;
        }
        if !mem::replace(&mut open.is_announced, true) && !Endpoint::uses_datagrams(self.me, peer) {
            handle(LinkInput::Hello(peer, open.link.newest));
        }
        open.unanswered.0 = 0;
        let sender = (peer, open.link.identity.serial);
        let deliver = |message| handle(LinkInput::Message(sender, message));
        let before = open.link.unfinished();
        let read = open.link.receive(&mut self.scratch, deliver);
        self.unfinished = self.unfinished - before + open.link.unfinished();
        if let (Some(ration), Ok(len)) = (&mut self.ration, &read) {
            ration.charge(now, peer, *len);
        }
        match read {
            // A short read has emptied the socket, which saves the call that would say so.
            Ok(len) if len < READ_AT_ONCE && !(open.is_ending && len > 0) => open.is_unread = false,
            Ok(_) => self.unread.push_back(key),
            Err(error) => self.fail(key, &error),
        }
    }

    fn shed_unfinished(&mut self) {
        if self.unfinished <= budget::MAX_UNFINISHED {
            return;
        }
        let links = || self.open.iter().map(|(key, open)| (key, &open.link));
        let peers = budget::heaviest(links().map(|(_, link)| (link.peer, link.unfinished())));
        tracing::warn!(peer = %peers[0], "links closed: they hold too many unfinished messages");
        let doomed =
            links().filter(|(_, link)| link.unfinished() > 0 && peers.contains(&link.peer));
        for key in doomed.map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(key);
        }
    }

    /// Brings the sum of all queues up to date with what waits for `peer`, and returns the latter.
    fn recount(&mut self, peer: Peer) -> usize {
        let Some(route) = self.routes.get_mut(&peer) else { return 0 };
        let links = [route.sending, route.other].into_iter().flatten();
        let waiting =
            route.unsent.len() + links.map(|key| self.open[key].link.backlog()).sum::<usize>();
        if !matches!(peer, Peer::Monitor(_)) {
            self.queued = self.queued - mem::replace(&mut route.counted, waiting) + waiting;
        }
        waiting
    }

    fn report_disconnects(&mut self, handle: &mut impl FnMut(LinkInput)) {
        for peer in self.disconnected.drain(..) {
            handle(LinkInput::Lost(peer));
        }
    }

    pub fn queue(&mut self, peer: Peer, format: Format, message: Message) {
        let waiting = self.recount(peer);
        let route = self.routes.entry(peer).or_default();
        if route.is_dialling && now() - mem::replace(&mut route.wanted, now()) >= FRESH_INTEREST {
            self.connector.hurry(peer);
        }
        let total = if matches!(peer, Peer::Monitor(_)) { waiting } else { self.queued };
        if !budget::admits(self.me, waiting, total) {
            return;
        }
        if route.unsent.is_empty() {
            self.addressed.push(peer);
        }
        match frame::encode_as(self.me, format, message, &mut route.unsent) {
            Ok(payload) => route.unsent.extend_from_slice(&payload),
            Err(error) => tracing::error!(%peer, %error, "a message was not sent"),
        }
        self.recount(peer);
        self.shed_queued();
    }

    fn shed_queued(&mut self) {
        while budget::is_short(self.me, self.queued) {
            let peers = budget::heaviest(self.routes.iter().map(|(peer, it)| (*peer, it.counted)));
            tracing::warn!(peer = %peers[0], "links closed: too much waits to be sent over them");
            for peer in peers {
                let route = self.routes.get_mut(&peer).expect("something waits for it");
                route.unsent = Vec::new();
                [route.other, route.sending].into_iter().flatten().for_each(|key| self.close(key));
                self.recount(peer);
            }
        }
    }

    /// Sends what waits for `peer`, if there is a link to it.
    fn send(&mut self, now: Time, peer: Peer) -> bool {
        let Some(Route { sending: Some(key), unsent, .. }) = self.routes.get_mut(&peer) else {
            return false;
        };
        let key = *key;
        let is_dead = self.open[key].is_on_dead_flow(now);
        if is_dead {
            tracing::warn!(%peer, "a link's packets are lost while others pass, so it is dialled afresh");
        }
        if is_dead || self.open[key].has_long_stalled(now) {
            self.close(key);
            return self.send(now, peer);
        }
        let frames = mem::take(unsent);
        if frames.is_empty() {
            return true;
        }
        if let Err(error) = self.open[key].send(now, &frames) {
            self.fail(key, &error);
        }
        true
    }

    fn dial(&mut self, peer: Peer, address: Option<SocketAddr>) {
        let route = self.routes.entry(peer).or_default();
        if route.is_dialling {
            return;
        }
        match address {
            Some(address) => {
                (route.is_dialling, route.wanted) = (true, now());
                self.connector.dial(Dial { peer, address, after: route.next_dial - now() });
            }
            None => self.queued -= self.routes.remove(&peer).map_or(0, |route| route.counted),
        }
    }

    fn handle_failed_dial(&mut self, peer: Peer, min_backoff: Duration) {
        let route = self.routes.entry(peer).or_default();
        route.is_dialling = false;
        if route.sending.is_none() {
            route.backoff = (2 * route.backoff).min(MAX_BACKOFF).max(min_backoff);
            route.next_dial = now() + route.backoff;
            route.unsent = Vec::new();
            self.disconnected.push(peer);
        }
        self.recount(peer);
    }

    fn adopt(&mut self, now: Time, mut link: Link) {
        let (peer, direction) = (link.peer, link.direction);
        let route = self.routes.entry(peer).or_default();
        route.is_dialling &= direction != Direction::Dialled;
        (route.backoff, route.next_dial) = (Duration::ZERO, Time(0));
        let mut old = [route.sending, route.other].into_iter().flatten();
        if let Some(replaced) = old.find(|&key| self.open[key].link.direction == direction) {
            self.close(replaced);
        }

        let (token, both) =
            (Token(self.open.vacant_key()), Interest::READABLE | Interest::WRITABLE);
        if let Err(error) = self.registry.register(&mut link.stream, token, both) {
            tracing::warn!(%peer, %error, "cannot watch a new link");
            return self.handle_failed_dial(peer, FIRST_BACKOFF);
        }
        let serial = link.identity.serial;
        let key = self.open.insert(Open {
            link,
            since: now,
            is_unread: true,
            is_announced: false,
            is_ending: false,
            unanswered: (0, now),
            scouting: Scouting::default(),
        });
        self.unread.push_back(key);
        if Endpoint::uses_datagrams(self.me, peer) {
            self.brief.push_back(key);
        }
        let route = self.routes.entry(peer).or_default();
        route.other = match route.sending {
            Some(first) if now - self.open[first].since < CROSSING => Some(key),
            _ => route.sending.replace(key),
        };
        tracing::debug!(%peer, ?direction, "linked");
        if self.keyring.is_revoked(serial) {
            self.close(key);
        }
        if !self.send(now, peer) {
            // Only a message that finds nothing waiting starts a dial.
            self.routes.entry(peer).or_default().unsent = Vec::new();
        }
        self.recount(peer);
    }

    pub fn close_revoked(&mut self) {
        let revoked =
            self.open.iter().filter(|(_, open)| self.keyring.is_revoked(open.link.identity.serial));
        for (key, peer) in revoked.map(|(key, open)| (key, open.link.peer)).collect::<Vec<_>>() {
            tracing::warn!(%peer, "link closed: the peer's credential has been revoked");
            self.close(key);
        }
    }

    fn fail(&mut self, key: Key, error: &LinkError) {
        let peer = self.open[key].link.peer;
        match error {
            LinkError::Closed | LinkError::Io(_) => tracing::debug!(%peer, %error, "link lost"),
            _ => tracing::warn!(%peer, %error, "link closed"),
        }
        self.close(key);
    }

    fn close(&mut self, key: Key) {
        let link = self.open.remove(key).link;
        let peer = link.peer;
        self.unfinished -= link.unfinished();
        self.brief.retain(|&brief| brief != key);
        self.unread.retain(|&unread| unread != key);
        self.ration.iter_mut().for_each(|ration| ration.forget(key));
        let route = self.routes.get_mut(&peer).expect("every link is on a route");
        let other = route.other.take();
        if route.sending == Some(key) {
            route.sending = other;
            self.disconnected.push(peer);
        }
        self.recount(peer);
    }
}
