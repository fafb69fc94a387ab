//! What a leave and its return cost each process that follows the map.
//!
//! Many maps take turns, so that each is as cold as in a process that has other work to do.

use std::time::Instant;

use ballast_cast::Cast;
use ballast_map::placement::{self, Site};
use ballast_map::{Change, Delta, Group, Map, Members, NodeId, mix};

const NODES: u32 = 1500;
const MAPS: usize = 100;
const LAGS: u32 = 300;

fn step(map: &mut Map, change: Change) {
    map.apply(&Delta { epoch: map.epoch.next(), changes: vec![change] }).expect("it is the next");
}

fn founded() -> Map {
    let sites = (0..NODES).map(|node| Site { node: NodeId(node), domain: node / 20, weight: 1 });
    let mut homes = vec![Members::new(); placement::groups_for(NODES as usize, 180)];
    placement::place(&mut homes, &Vec::from_iter(sites), &[]).expect("there are enough domains");
    let group = |home: Members| {
        let mut group = Group { acting: home.clone(), home, ..Group::default() };
        group.make_plain();
        group
    };
    let mut map = Map::default();
    step(&mut map, Change::Found(homes.into_iter().map(group).collect()));
    map
}

fn main() {
    let mut maps = vec![founded(); MAPS];
    for others_on_leave in [1, 15] {
        for node in (0..others_on_leave).map(NodeId) {
            maps.iter_mut().for_each(|map| step(map, Change::Leave(node)));
        }
        let began = Instant::now();
        for lag in 0..LAGS {
            let node = NodeId(20 + (mix(lag.into()) % u64::from(NODES - 20)).exact::<u32>());
            for fact in [Change::Leave(node), Change::Back(node)] {
                maps.iter_mut().for_each(|map| step(map, fact.clone()));
            }
        }
        let each = began.elapsed() / LAGS / MAPS.exact();
        println!("{each:.1?} for a leave and its return, with {others_on_leave} more on leave");
    }
}
