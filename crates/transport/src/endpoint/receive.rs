//! What an endpoint does with a datagram. Anybody may have sent it, so it changes nothing until it
//! has been opened, and is never answered with anything longer than itself.

use std::time::Duration;

use ballast_map::{Peer, Time};
use ballast_wire::{Machine, Message};
use zerocopy::{FromBytes, IntoBytes};

use super::Endpoint;
use crate::cipher::{Cipher, PairKey};
use crate::packet::{Body, Correction, HEADER_LEN, Header, Kind, Name};
use crate::sessions::Index;
use crate::{Path, Sink, budget};

const WARN_AT_MOST_EVERY: Duration = Duration::from_secs(1);

/// A datagram that has proved who sealed it.
struct Opened<'a> {
    body: Body<'a>,
    key: PairKey,
    /// Unless the session's own has opened it.
    cipher: Option<Box<Cipher>>,
}

enum Unopened {
    UnknownKey,
    Forged,
}

impl Endpoint {
    /// Opens a datagram in place, and hands the machine the messages that it completes.
    pub fn handle_datagram(
        &mut self,
        now: Time,
        (from, datagram): (Path, &mut [u8]),
        machine: &mut (impl Machine + ?Sized),
        sink: &mut impl Sink,
    ) {
        let (Some(header), Some(me)) = (Header::parse(datagram), Name::of(self.me)) else { return };
        match header.kind {
            Kind::UnknownKey => return self.handle_refusal(now, &header, machine),
            Kind::OldStream => {
                return self.handle_correction(now, &header, &datagram[HEADER_LEN..]);
            }
            Kind::FromHolder | Kind::FromIssuer => {}
        }
        let index = self.sessions.find(header.sender.peer());
        match self.open(index, &header, datagram) {
            Ok(opened) => self.handle_packet(now, (from, &header, index), opened, machine, sink),
            Err(Unopened::UnknownKey) => {
                let refusal = Header { kind: Kind::UnknownKey, sender: me, ..header };
                sink.reserve(from, HEADER_LEN).copy_from_slice(refusal.as_bytes());
            }
            Err(Unopened::Forged) => {}
        }
    }

    /// The peer's host says that nothing listens where a datagram went. `quoted` is its start.
    pub fn handle_unreachable(
        &mut self,
        now: Time,
        quoted: &[u8],
        machine: &mut (impl Machine + ?Sized),
    ) {
        let ours = |header: &Header| {
            matches!(header.kind, Kind::FromHolder | Kind::FromIssuer)
                && header.sender.peer() == self.me
        };
        if let Some(index) = Header::parse(quoted).filter(ours).and_then(|it| self.origin(&it)) {
            self.disconnect(now, index, machine);
        }
    }

    /// The session that sealed this header, if it would still do so. Only one who has seen a packet
    /// can quote it, and such a one could as well have dropped it.
    fn origin(&self, header: &Header) -> Option<Index> {
        let index = header.session.get();
        let session = self.sessions.get(index)?;
        let is_current = session.outgoing.has_sent(header.stream.get(), header.number.get())
            && session.key.is_some_and(|key| key.id == header.key);
        is_current.then_some(index)
    }

    /// The peer has restarted, or no longer accepts our certificate.
    fn handle_refusal(
        &mut self,
        now: Time,
        header: &Header,
        machine: &mut (impl Machine + ?Sized),
    ) {
        let Some(index) = self.origin(header) else { return };
        let Peer::Node(node) = self.session(index).peer else {
            return self.disconnect(now, index, machine);
        };
        self.keys.handle_refusal(node, header.key);
        self.sessions.touch(now, index, |session| {
            session.key = None;
            session.rewind();
        });
    }

    /// The peer knows a later stream of ours, from a life whose clock was ahead.
    fn handle_correction(&mut self, now: Time, header: &Header, rest: &[u8]) {
        let (Some(index), Ok(correction)) = (self.origin(header), Correction::ref_from_bytes(rest))
        else {
            return;
        };
        if self.session(index).key.is_some_and(|key| correction.is_genuine(&key.key, header)) {
            let known = correction.known.get();
            self.sessions.touch(now, index, |session| session.overtake(known, &mut self.shared));
        }
    }

    fn open<'a>(
        &self,
        index: Option<Index>,
        header: &Header,
        datagram: &'a mut [u8],
    ) -> Result<Opened<'a>, Unopened> {
        let session = index.map(|index| self.session(index));
        let cached = session.and_then(|it| it.opener.as_ref()).filter(|it| it.0.fits(header));
        let (plain, key, cipher) = if let Some((cipher, key)) = cached {
            (cipher.open(header, datagram), *key, None)
        } else {
            let in_use = session
                .and_then(|it| it.key)
                .filter(|it| it.id == header.key && it.seals != header.kind);
            let key =
                in_use.or_else(|| self.keys.for_packet(header)).ok_or(Unopened::UnknownKey)?;
            let cipher = Box::new(Cipher::new(&key.key, header));
            (cipher.open(header, datagram), key, Some(cipher))
        };
        let body = plain.and_then(Body::parse).ok_or(Unopened::Forged)?;
        // A ticket outlives its holder's restart. What was sealed for an earlier life must not count.
        if header.kind == Kind::FromIssuer && body.ack.stream < self.started {
            return Err(Unopened::UnknownKey);
        }
        Ok(Opened { body, key, cipher })
    }

    fn handle_packet(
        &mut self,
        now: Time,
        (from, header, index): (Path, &Header, Option<Index>),
        Opened { body, key, cipher }: Opened,
        machine: &mut (impl Machine + ?Sized),
        sink: &mut impl Sink,
    ) {
        let peer = header.sender.peer();
        let index = self.open_session(index, peer);
        let known = self.session(index).incoming.stream;
        if header.stream.get() < known {
            // It is a replay, or the peer's clock has gone back.
            let header = Header { kind: Kind::OldStream, ..*header };
            let answer =
                [header.as_bytes(), Correction::new(&key.key, &header, known).as_bytes()].concat();
            return sink.reserve(from, answer.len()).copy_from_slice(&answer);
        }
        let shared = &mut self.shared;
        let mut delivered = 0;
        let outcome = self.sessions.touch(now, index, |session| {
            if header.stream.get() > known {
                if session.has_been_heard {
                    machine.handle_disconnect(now, peer);
                }
                session.follow(header.stream.get(), key.peer_serial);
            } else if session.incoming.is_broken {
                return Ok(());
            }
            if let Some(cipher) = cipher {
                session.opener = Some((cipher, key));
            }
            session.receive(now, (from, header, key), &body, shared, |message| {
                if !matches!(message, Message::Keys(_)) {
                    delivered += 1;
                    machine.handle_message(now, peer, message);
                }
            })
        });
        self.shared.counters.delivered += delivered;
        if let Err(error) = outcome {
            self.warn(now, peer, &error);
            self.sessions.touch(now, index, |session| session.incoming.is_broken = true);
            self.disconnect(now, index, machine);
        }
        self.shed_unfinished(now);
    }

    fn shed_unfinished(&mut self, now: Time) {
        if self.sessions.unfinished <= budget::MAX_UNFINISHED {
            return;
        }
        let peers =
            budget::heaviest(self.sessions.iter().map(|(_, it)| (it.peer, it.incoming.held())));
        self.warn(now, peers[0], &"it has left too many of them unfinished");
        for peer in peers {
            let index = self.sessions.find(peer).expect("it holds something");
            self.sessions.touch(now, index, |session| session.incoming.shed());
        }
    }

    pub(super) fn warn(&mut self, now: Time, peer: Peer, reason: &dyn std::fmt::Display) {
        if now >= self.next_warning {
            self.next_warning = now + WARN_AT_MOST_EVERY;
            tracing::warn!(%peer, "a peer's messages were dropped: {reason}");
        }
    }
}
