//! The largest news of the map, and which nodes can pass it on.
//!
//! Every process needs the whole map in a cold start, and both it and their number grow with the
//! cluster. So each node that has received an [`Edition`] serves a few others, and the leader itself
//! sends one only while no such node is free. The nodes of one host share its link, so one of them
//! fetches an edition from outside, and the rest have it from each other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ballast_map::{Delta, Epoch, Map, NodeId, Peer, Time};
use ballast_wire::{Digest, Edition, MapMessage, Referral, weight};

use super::World;

const MAX_KEPT: usize = 4;
/// For how long after one node of a host has begun to fetch an edition the others wait for it.
const NEIGHBOURS_WAIT: Duration = Duration::from_millis(500);

/// Tells one edition from another.
#[derive(Clone, Copy, PartialEq)]
pub struct EditionId {
    pub epoch: Epoch,
    is_whole: bool,
}

pub struct Fingerprint {
    pub title: EditionId,
    pub edition: Edition,
    /// In groups' worth of bytes.
    pub size: usize,
    digest: Digest,
    last_used: Time,
    /// Once for each copy that a node may yet be asked for, with when it said that it had it.
    holders: Vec<(NodeId, Time)>,
    /// By host: when one of its nodes last began to fetch this, and those that are waiting.
    hosts: BTreeMap<String, (Time, BTreeSet<Peer>)>,
}

/// Where a subscriber is to get an edition.
pub enum Source {
    Holder(Referral),
    /// A node of the same host, which is still fetching it.
    Neighbour,
    Leader,
}

#[derive(Default)]
pub struct Editions(VecDeque<Fingerprint>);

pub fn size_of_whole(map: &Map) -> usize {
    map.groups.len() + map.nodes.len()
}

impl Editions {
    /// An earlier map will do for as long as the deltas since are kept.
    pub fn whole(&mut self, world: &World) -> &mut Fingerprint {
        let map = &world.state.map;
        let will_do = |it: &EditionId| it.is_whole && world.history.after(it.epoch).is_some();
        let title = self.0.iter().map(|print| print.title).rfind(will_do);
        let title = title.unwrap_or(EditionId { epoch: map.epoch, is_whole: true });
        let news = MapMessage::Whole(map.clone(), world.history.signature(map.epoch));
        self.print(world.now, title, size_of_whole(map), news)
    }

    pub fn delta(&mut self, world: &World, delta: &Arc<Delta>) -> &mut Fingerprint {
        let title = EditionId { epoch: delta.epoch, is_whole: false };
        let news = MapMessage::Delta(delta.clone(), world.history.signature(delta.epoch));
        self.print(world.now, title, weight(delta), news)
    }

    fn print(
        &mut self,
        now: Time,
        title: EditionId,
        size: usize,
        news: MapMessage,
    ) -> &mut Fingerprint {
        if self.find(title).is_none() {
            if self.0.len() == MAX_KEPT {
                self.0.pop_front();
            }
            let (edition, (holders, hosts)) = (Edition::of(&news), Default::default());
            let (digest, last_used) = (edition.digest(), now);
            let print = Fingerprint { title, edition, size, digest, last_used, holders, hosts };
            self.0.push_back(print);
        }
        let print = self.find(title).expect("it has been printed");
        print.last_used = now;
        print
    }

    /// Returns the nodes of its host that were waiting.
    pub fn add_holder(&mut self, world: &World, title: EditionId, node: NodeId) -> Vec<Peer> {
        let Some(print) = self.find(title) else { return Vec::new() };
        print.holders.extend([(node, world.now); Edition::COPIES_EACH]);
        let host = host_of(world, node.into()).and_then(|host| print.hosts.get_mut(host));
        host.into_iter().flat_map(|(_, waiting)| std::mem::take(waiting)).collect()
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|print| now - print.last_used < Edition::KEPT_FOR);
    }

    fn find(&mut self, title: EditionId) -> Option<&mut Fingerprint> {
        self.0.iter_mut().find(|print| print.title == title)
    }
}

impl Fingerprint {
    /// A holder on the same host, or else the one that was heard from last, which is the likeliest
    /// to be alive and quick.
    pub fn source(&mut self, world: &World, peer: Peer) -> Source {
        let host = host_of(world, peer);
        let mut near = None;
        if let Some((began, waiting)) = host.and_then(|host| self.hosts.get_mut(host)) {
            near = self.holders.iter().rposition(|it| host_of(world, it.0.into()) == host);
            if near.is_none() && world.now - *began < NEIGHBOURS_WAIT {
                waiting.insert(peer);
                return Source::Neighbour;
            }
        }
        let holder = near.map(|at| self.holders.remove(at)).or_else(|| self.holders.pop());
        let holder = holder.filter(|(_, since)| world.now - *since < Edition::KEPT_FOR / 2);
        let referral = holder.and_then(|(holder, _)| {
            let address = world.state.map.nodes.get(&holder)?.address;
            Some(Referral { digest: self.digest, holder, address })
        });
        referral.map_or(Source::Leader, Source::Holder)
    }

    pub fn note_fetch(&mut self, world: &World, peer: Peer) {
        if let Some(host) = host_of(world, peer) {
            self.hosts.entry(host.into()).or_default().0 = world.now;
        }
    }
}

fn host_of<'a>(world: &World<'a>, peer: Peer) -> Option<&'a str> {
    let Peer::Node(node) = peer else { return None };
    Some(&world.state.nodes.get(&node)?.host)
}
