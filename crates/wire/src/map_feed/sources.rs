//! Which peer is asked for the steps that are missing.
//!
//! Whoever names an epoch has it. One is asked at a time, since news may be large and many name it at
//! once. A peer that lies or has died holds the others up for one turn, and from then on gives way.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ballast_map::{Epoch, Peer, Time};

/// How long one has to answer before the next is asked.
pub(super) const TURN: Duration = Duration::from_millis(10);
/// A peer that finds no place names its epoch again when it repeats its message.
const MAX_WAITING: usize = 8;

#[derive(Default)]
pub(super) struct Sources {
    /// Each with the epoch that it has named.
    waiting: VecDeque<(Peer, Epoch)>,
    /// The one whose turn it is, and until when.
    asked: Option<(Peer, Epoch, Time)>,
    /// The credentials that have sent no news since a turn of theirs ran out.
    mute: BTreeSet<Peer>,
}

impl Sources {
    pub fn add(&mut self, peer: Peer, epoch: Epoch) {
        let place = self.waiting.iter().position(|(it, _)| it.credential() == peer.credential());
        match place {
            Some(place) if self.waiting[place].1 <= epoch => self.waiting[place] = (peer, epoch),
            None if self.waiting.len() < MAX_WAITING => self.waiting.push_back((peer, epoch)),
            _ => {}
        }
    }

    /// The map has reached `have`, by the word of `from`.
    pub fn handle_news(&mut self, from: Peer, have: Epoch) {
        self.mute.remove(&from.credential());
        self.waiting.retain(|(_, named)| *named > have);
        self.asked.take_if(|(peer, named, _)| *peer == from || *named <= have);
    }

    /// The one to ask now.
    pub fn poll(&mut self, now: Time) -> Option<Peer> {
        if now < self.poll_timeout() {
            return None;
        }
        let lapsed = self.asked.take().filter(|(.., until)| now >= *until);
        self.mute.extend(lapsed.map(|(peer, ..)| peer.credential()));
        let (peer, named) = self.waiting.remove(self.first_hopeful().unwrap_or(0))?;
        self.asked = Some((peer, named, now + TURN));
        Some(peer)
    }

    pub fn poll_timeout(&self) -> Time {
        match self.asked {
            _ if self.waiting.is_empty() => Time::NEVER,
            Some((peer, _, until)) if !self.is_mute(peer) || self.first_hopeful().is_none() => {
                until
            }
            _ => Time(0),
        }
    }

    fn is_mute(&self, peer: Peer) -> bool {
        self.mute.contains(&peer.credential())
    }

    fn first_hopeful(&self) -> Option<usize> {
        self.waiting.iter().position(|(peer, _)| !self.is_mute(*peer))
    }
}
