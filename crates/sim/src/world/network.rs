//! What happens to a message between two processes.
//!
//! In fair [`Conditions`] a link behaves as TCP does: in order, once, and late rather than lost.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use arrayvec::ArrayVec;
use ballast_map::{Peer, Time};
use rustc_hash::FxHashMap;

use super::dice::{Dice, Latency, micros, millis};
use super::name_of;
use super::pipe::Pipe;

/// What one lost packet costs a TCP link.
const RETRANSMISSION: Duration = millis(200);
/// A message that is no longer than this leaves in one burst of packets.
const SHORT: usize = 12_000;

/// The shares of all messages that are mistreated in each way.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// It never arrives.
    pub lost: f64,
    /// The copy straggles.
    pub duplicated: f64,
    /// Overtaken by later messages on its link.
    pub straggling: f64,
    /// How late a straggler may be.
    pub longest_delay: Duration,
}

/// One process's attachment to the network. It affects both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Port {
    /// Added to each message's time on the way.
    pub delay: Duration,
    /// This share of messages is sent again after a timeout, and holds up those behind it.
    pub packet_loss: f64,
    /// What a loss costs where later packets show TCP the gap, and it needs no timeout.
    pub quick_recovery: Option<Duration>,
    /// The limit on bandwidth, if there is one.
    pub bytes_per_second: Option<u64>,
    /// What it sends shares that bandwidth fairly, so a short message, or one of Raft's, waits only behind
    /// its own link's.
    pub is_fair: bool,
}

/// What a cut does with the messages that meet it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// They are lost.
    Drops,
    /// They arrive when it heals, as on a connection that outlives the cut.
    Holds,
}

/// Picks messages by sender, receiver and [kind](super::kind_of). What is left out matches all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    /// The sender.
    pub from: Option<Peer>,
    /// The receiver.
    pub to: Option<Peer>,
    /// The kind of message.
    pub kind: Option<&'static str>,
}

impl Route {
    /// Every message from one process to another.
    pub fn between(from: impl Into<Peer>, to: impl Into<Peer>) -> Self {
        Self { from: Some(from.into()), to: Some(to.into()), kind: None }
    }

    /// Every message from a process.
    pub fn out_of(from: impl Into<Peer>) -> Self {
        Self { from: Some(from.into()), ..Self::default() }
    }

    /// Every message to a process.
    pub fn towards(to: impl Into<Peer>) -> Self {
        Self { to: Some(to.into()), ..Self::default() }
    }

    /// The same route, for one kind of message.
    pub fn only(self, kind: &'static str) -> Self {
        Self { kind: Some(kind), ..self }
    }

    /// Whether the route picks such a message.
    pub fn matches(&self, from: Peer, to: Peer, kind: &str) -> bool {
        self.from.is_none_or(|own| own == from)
            && self.to.is_none_or(|own| own == to)
            && self.kind.is_none_or(|own| own == kind)
    }
}

#[derive(Default)]
struct Socket {
    port: Port,
    sending: Pipe,
    receiving: Pipe,
    /// The open links, with when the last message sent on each arrives.
    links: FxHashMap<Peer, Time>,
    /// When each long message on a link arrives, and its size.
    bulk: FxHashMap<Peer, VecDeque<(Time, usize)>>,
    /// When the last datagram for each peer arrives.
    last_datagrams: FxHashMap<Peer, Time>,
}

/// The links between all the processes.
pub struct Network {
    /// One way.
    pub latency: Latency,
    /// How often messages are mistreated.
    pub conditions: Conditions,
    /// What happens to datagrams besides.
    pub fabric: super::Fabric,
    pub(super) cuts: BTreeMap<Route, Cut>,
    sockets: FxHashMap<Peer, Socket>,
    /// By [`pair`].
    paths: FxHashMap<(Peer, Peer), Port>,
}

impl Network {
    pub(super) fn new(latency: Latency) -> Self {
        let (conditions, fabric, cuts, sockets, paths) = Default::default();
        Self { latency, conditions, fabric, cuts, sockets, paths }
    }

    /// A process's attachment to the network, to be changed.
    pub fn port(&mut self, peer: impl Into<Peer>) -> &mut Port {
        &mut self.socket(peer.into()).port
    }

    /// What lies between these two alone. It has no limit on bytes.
    pub fn path(&mut self, one: impl Into<Peer>, other: impl Into<Peer>) -> &mut Port {
        self.paths.entry(pair(one.into(), other.into())).or_default()
    }

    /// Each link that has something on it at `now`, and when that arrives. It holds up all that follows.
    pub fn held_up(&self, now: Time) -> Vec<([Peer; 2], Time)> {
        let links = self.sockets.iter().flat_map(|(from, socket)| {
            socket.links.iter().chain(&socket.last_datagrams).map(|(to, due)| ([*from, *to], *due))
        });
        links.filter(|(_, due)| *due > now).collect()
    }

    /// The bytes of the long messages that `from` has on their way to `to`, if it has a link there.
    pub(super) fn backlog(&self, now: Time, from: Peer, to: Peer) -> Option<usize> {
        let socket = self.sockets.get(&from).filter(|it| it.links.contains_key(&to))?;
        let bulk = socket.bulk.get(&to).into_iter().flatten();
        Some(bulk.filter(|(due, _)| *due > now).map(|(_, bytes)| bytes).sum())
    }

    pub(super) fn cut_on(&self, from: Peer, to: Peer, kind: &str) -> Option<Cut> {
        self.cuts.iter().find(|(route, _)| route.matches(from, to, kind)).map(|(_, cut)| *cut)
    }

    pub(super) fn is_linked(&self, from: Peer, to: Peer) -> bool {
        self.sockets.get(&from).is_some_and(|socket| socket.links.contains_key(&to))
    }

    /// `to` can now answer `from`, though it may have no address for it.
    pub(super) fn accept(&mut self, from: Peer, to: Peer) {
        self.socket(to).links.entry(from).or_default();
    }

    pub(super) fn unlink(&mut self, from: Peer, to: Peer) {
        self.socket(from).links.remove(&to);
    }

    /// Closes a process's links, and says who was at their other ends.
    pub(super) fn close(&mut self, peer: Peer) -> Vec<Peer> {
        let mut others: Vec<_> = self.socket(peer).links.drain().map(|(other, _)| other).collect();
        others.sort_unstable();
        others
    }

    /// When each copy of a message arrives.
    pub(super) fn carry(
        &mut self,
        now: Time,
        (from, to): (Peer, Peer),
        bytes: usize,
        dice: &mut Dice,
    ) -> ArrayVec<Time, 2> {
        let latency = self.latency.draw(dice);
        let receiver = self.socket(to);
        let received = receiver.receiving.pass(now, bytes, receiver.port.bytes_per_second);
        let far_delay = receiver.port.draw(dice);
        let path = self.paths.get(&pair(from, to));
        let far_delay = far_delay + path.map_or(Duration::ZERO, |it| it.draw(dice));
        let sender = self.socket(from);
        let sent = sender.sending.pass(now, bytes, sender.port.bytes_per_second);
        let is_thin = bytes <= SHORT || matches!(to, Peer::Monitor(_));
        let sent = if sender.port.is_fair && is_thin { now } else { sent };
        let due = sent.max(received) + latency + far_delay + sender.port.draw(dice);
        let last = sender.links.entry(to).or_default();
        *last = due.max(*last);
        let due = *last;
        if bytes > SHORT {
            let bulk = sender.bulk.entry(to).or_default();
            bulk.retain(|(due, _)| *due > now);
            bulk.push_back((due, bytes));
        }
        self.conditions.mistreat(due, dice)
    }

    /// The same for a datagram, which is gone if a port loses it.
    pub(super) fn carry_datagram(
        &mut self,
        now: Time,
        (from, to): (Peer, Peer),
        bytes: usize,
        dice: &mut Dice,
    ) -> ArrayVec<Time, 2> {
        let path = self.paths.get(&pair(from, to)).copied().unwrap_or_default();
        let ports = [self.socket(from).port, path, self.socket(to).port];
        if ports.iter().any(|port| dice.chance(port.packet_loss)) {
            return ArrayVec::new();
        }
        let delay = self.latency.draw(dice) + ports.iter().map(|port| port.delay).sum::<Duration>();
        let received = self.socket(to).receiving.pass(now, bytes, ports[2].bytes_per_second);
        let sender = self.socket(from);
        let sent = sender.sending.pass(now, bytes, ports[0].bytes_per_second);
        let last = sender.last_datagrams.entry(to).or_default();
        *last = (sent.max(received) + delay).max(*last);
        let due = *last;
        self.conditions.mistreat(due, dice)
    }

    fn socket(&mut self, peer: Peer) -> &mut Socket {
        self.sockets.entry(peer).or_default()
    }
}

fn pair(one: Peer, other: Peer) -> (Peer, Peer) {
    (one.min(other), one.max(other))
}

impl Port {
    fn draw(&self, dice: &mut Dice) -> Duration {
        let is_lost = u32::from(dice.chance(self.packet_loss));
        self.delay + self.quick_recovery.unwrap_or(RETRANSMISSION) * is_lost
    }
}

impl Conditions {
    fn mistreat(&self, due: Time, dice: &mut Dice) -> ArrayVec<Time, 2> {
        let late = |dice: &mut Dice| due + dice.any_scale(micros(20), self.longest_delay);
        let mut arrivals = ArrayVec::new();
        if !dice.chance(self.lost) {
            arrivals.push(if dice.chance(self.straggling) { late(dice) } else { due });
        }
        if dice.chance(self.duplicated) {
            arrivals.push(late(dice));
        }
        arrivals
    }
}

impl fmt::Display for Route {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [from, to] = [self.from, self.to].map(|end| end.map_or("anyone".into(), name_of));
        write!(f, "{} from {from} to {to}", self.kind.unwrap_or("everything"))
    }
}
