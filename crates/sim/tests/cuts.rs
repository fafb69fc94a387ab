//! Every cut between two sets of roles, on a small cluster with unequal racks. Wherever the gateway
//! can still reach a pair of a group's nodes and a quorum, the group serves it while the cut lasts.
//! Wherever it does not, `status` says that a request waits.

use ballast_map::{CHUNK_SIZE, ChunkKey, NodeId, Peer};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Cut, Route, Spec, gateway, name_of, seconds};

const CHUNKS: u64 = 24;
const ROLES: u32 = 7;
/// The cuts are dealt among so many tests.
const PARTS: usize = 8;

/// Two sets that cannot talk with each other. Whoever is in neither talks with all.
struct Sides([Vec<Peer>; 2]);

impl Sides {
    /// Each digit of `number`, in base three, puts one role on one side or on neither.
    fn numbered(cluster: &Cluster, number: u32) -> Self {
        let leader = cluster.leader().expect("there is one");
        let followers = cluster.monitors().filter(|it| *it != leader).map(Peer::from);
        let alone = [gateway(0).into(), leader.into()].into_iter().chain(followers);
        let rack = |rack| cluster.nodes().filter(|it| it.0 % 3 == rack).map(Peer::from).collect();
        let roles = alone.map(|peer| vec![peer]).chain((0..3).map(rack));
        let mut sides = [Vec::new(), Vec::new()];
        for (role, digit) in roles.zip(digits(number)) {
            sides.get_mut(digit).into_iter().for_each(|side| side.extend(&role));
        }
        Self(sides)
    }

    fn pairs(&self) -> impl Iterator<Item = (Peer, Peer)> {
        let [near, far] = &self.0;
        near.iter().flat_map(|&near| far.iter().flat_map(move |&far| [(near, far), (far, near)]))
    }

    fn talk(&self, one: impl Into<Peer>, other: impl Into<Peer>) -> bool {
        let pair = (one.into(), other.into());
        self.pairs().all(|cut| cut != pair)
    }

    /// Whether two of the `home` could act under two monitors, with a primary that the gateway reaches.
    fn leave_a_way(&self, cluster: &Cluster, home: &[NodeId]) -> bool {
        let monitors: Vec<_> = cluster.monitors().collect();
        self.couples(&monitors).any(|quorum| {
            let is_led = |peer: Peer| quorum.iter().all(|monitor| self.talk(peer, *monitor));
            let serves = |pair: [NodeId; 2]| {
                self.talk(gateway(0), pair[0]) && pair.iter().all(|node| is_led((*node).into()))
            };
            is_led(gateway(0).into()) && self.couples(home).any(serves)
        })
    }

    fn couples<T: Copy + PartialEq + Into<Peer>>(&self, all: &[T]) -> impl Iterator<Item = [T; 2]> {
        let pairs = all.iter().flat_map(|&one| all.iter().map(move |&other| [one, other]));
        pairs.filter(|&[one, other]| one != other && self.talk(one, other))
    }

    fn describe(&self) -> String {
        let names =
            |side: &Vec<Peer>| side.iter().map(|it| name_of(*it)).collect::<Vec<_>>().join(" ");
        self.0.each_ref().map(names).join(" | ")
    }
}

fn digits(number: u32) -> impl Iterator<Item = usize> {
    (0..ROLES).map(move |place| (number / 3_u32.pow(place) % 3) as usize)
}

/// Leaves out mirror images, and the numbers that leave a side empty.
fn is_a_cut(number: &u32) -> bool {
    digits(*number).find(|digit| *digit < 2) == Some(0) && digits(*number).any(|digit| digit == 1)
}

/// Says what is wrong, if anything.
fn try_cut(number: u32) -> Option<String> {
    let spec = Spec { seed: number.into(), nodes: 7, racks: 3, ..Spec::default() };
    let mut cluster = Cluster::serving(Spec { max_copies_per_node: 8, ..spec });
    cluster.create_volume("disk", CHUNKS * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    let sectors = |chunk| chunk * CHUNK_SECTORS..chunk * CHUNK_SECTORS + 8;
    (0..CHUNKS).for_each(|chunk| _ = cluster.perform(guest, Intent::Write, sectors(chunk)));
    let volume = cluster.nodes().map(|it| cluster.node(it).unwrap().store().latest_volume()).max();
    let sides = Sides::numbered(&cluster, number);
    let has_a_way = |chunk: &u64| {
        let group = cluster.map().group_of(ChunkKey::at(volume.unwrap(), chunk * CHUNK_SIZE));
        sides.leave_a_way(&cluster, &cluster.map().group(group).unwrap().home)
    };
    let chunks: Vec<_> = (0..CHUNKS).filter(has_a_way).collect();
    sides.pairs().for_each(|(from, to)| cluster.cut(Route::between(from, to), Cut::Drops));

    if chunks.is_empty() {
        cluster.submit(guest, Intent::Write, sectors(0));
        let is_served = cluster.run_until(seconds(10), |it| it.waiting().next().is_none());
        let is_heard = cluster.leader().is_some_and(|it| sides.talk(gateway(0), it));
        let says_nothing =
            |warnings: &[String]| !warnings.iter().any(|it| it.contains("has waited"));
        let is_hidden =
            !is_served && is_heard && cluster.status().is_some_and(|it| says_nothing(&it.warnings));
        return is_hidden.then(|| format!("{number}: {}: status shows no wait", sides.describe()));
    }
    // The second and third rounds show that the cure lasts.
    for intent in [Intent::Write, Intent::Read, Intent::Write] {
        chunks.iter().for_each(|chunk| _ = cluster.submit(guest, intent, sectors(*chunk)));
        if !cluster.run_until(seconds(25), |it| it.waiting().next().is_none()) {
            let warnings = cluster.status().map(|status| status.warnings);
            return Some(format!("{number}: {}: requests wait: {warnings:?}", sides.describe()));
        }
        cluster.run_for(seconds(3));
    }
    cluster.history.check();
    None
}

fn try_part(part: usize) {
    let cuts = (0..3_u32.pow(ROLES)).filter(is_a_cut).skip(part).step_by(PARTS);
    let faults: Vec<_> = cuts.filter_map(try_cut).collect();
    assert!(faults.is_empty(), "{} cuts:\n{}", faults.len(), faults.join("\n"));
}

macro_rules! parts {
    ($($name:ident = $part:expr),*) => {
        $(#[test]
        fn $name() {
            try_part($part);
        })*
    };
}

parts!(first = 0, second = 1, third = 2, fourth = 3, fifth = 4, sixth = 5, seventh = 6, eighth = 7);
