use std::collections::{BTreeMap, BTreeSet};

use ballast_cast::Cast;

use super::*;

fn fleet(nodes: u32, domains: u32) -> Vec<Site> {
    (0..nodes).map(|n| Site { node: NodeId(n), domain: n % domains, weight: 1000 }).collect()
}

fn found(groups: usize, sites: &[Site]) -> Vec<Members> {
    replace(&vec![Members::new(); groups], sites)
}

fn replace(before: &[Members], sites: &[Site]) -> Vec<Members> {
    let mut homes = before.to_vec();
    place(&mut homes, sites, &[]).unwrap();
    let domains: BTreeMap<_, _> = sites.iter().map(|site| (site.node, site.domain)).collect();
    for home in &homes {
        assert_eq!(home.iter().map(|node| domains[node]).collect::<BTreeSet<_>>().len(), COPIES);
    }
    homes
}

fn count<'a>(nodes: impl Iterator<Item = &'a NodeId>) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(*node).or_default() += 1);
    counts
}

fn arrivals<'a>(before: &'a [Members], after: &'a [Members]) -> impl Iterator<Item = &'a NodeId> {
    before.iter().zip(after).flat_map(|(old, new)| new.iter().filter(|node| !old.contains(node)))
}

/// The fullest node's load against its share.
fn fullest(homes: &[Members], sites: &[Site]) -> f64 {
    let load = count(homes.iter().flatten());
    let shares = shares(homes.len(), sites).unwrap();
    let ratio = |(site, share): (&Site, u64)| load[&site.node] as f64 * 65536.0 / share as f64;
    sites.iter().zip(shares).map(ratio).fold(0.0, f64::max)
}

fn listing(homes: &[Members]) -> String {
    let digits = |home: &Members| home.iter().map(NodeId::to_string).collect::<String>();
    homes.iter().map(digits).collect::<Vec<_>>().join(" ")
}

#[test]
fn golden_vectors() {
    let homes = found(8, &fleet(6, 6));
    assert_eq!(listing(&homes), "135 402 513 043 241 253 054 120");
    assert_eq!(listing(&replace(&homes, &fleet(7, 7))), "135 462 513 046 241 253 054 620");
    assert_eq!(listing(&replace(&homes, &fleet(6, 6)[1..])), "315 425 513 432 241 253 543 124");
    let large = found(65_536, &fleet(1500, 50));
    let digest = large.iter().flatten().fold(0, |digest, node| mix(digest ^ u64::from(node.0)));
    assert_eq!(digest, 7523865713572645453);
}

#[test]
fn adding_or_removing_a_node_moves_little_more_than_its_own_copies() {
    for (nodes, domains) in [(4, 9), (5, 9), (6, 9), (9, 99), (30, 5), (90, 99), (1500, 50)] {
        let sites = fleet(nodes, domains);
        let homes = found(groups_for(sites.len(), 180), &sites);
        let (more, fewer) = (fleet(nodes + 1, domains), &sites[1..]);
        let (grown, shrunk) = (replace(&homes, &more), replace(&homes, fewer));
        let gained = homes.len() as f64 * 3.0 / f64::from(nodes + 1);
        let lost = count(homes.iter().flatten())[&NodeId(0)] as f64;
        let added = arrivals(&homes, &grown).count() as f64 / gained;
        let removed = arrivals(&homes, &shrunk).count() as f64 / lost;
        let full = fullest(&homes, &sites).max(fullest(&grown, &more)).max(fullest(&shrunk, fewer));
        println!("{nodes} nodes: add {added:.3}, remove {removed:.3}, fullest {full:.3}");
        assert!(added <= 1.1 && removed <= 1.1 && full <= 1.03);
    }
}

#[test]
fn a_dead_node_is_rebuilt_in_many_places() {
    let sites = fleet(1500, 50);
    let homes = found(65_536, &sites);
    assert!(count(arrivals(&homes, &replace(&homes, &sites[1..]))).len() > 120);
}

#[test]
fn growing_from_six_nodes_keeps_copies_and_primaries_level() {
    let mut homes = found(256, &fleet(6, 6));
    for nodes in (7..40).chain([60, 200, 1500]) {
        let sites = fleet(nodes, nodes.min(50));
        homes = replace(&homes, &sites);
        while homes.len() < groups_for(sites.len(), 180) {
            homes.extend_from_within(..);
            homes = replace(&homes, &sites);
        }
        assert!(fullest(&homes, &sites) <= 1.03, "{nodes} nodes");
        let busiest = count(homes.iter().map(|home| &home[0])).into_values().max().unwrap();
        assert!(busiest <= homes.len() / sites.len() + 4, "{nodes} nodes");
        assert_eq!(arrivals(&homes, &replace(&homes, &sites)).count(), 0);
    }
}

#[test]
fn load_follows_weight_as_far_as_the_domains_allow() {
    let mut sites = fleet(8, 4);
    sites[0].weight = 20_000;
    sites[1].weight = 3000;
    let homes = found(1024, &sites);
    let load = count(homes.iter().flatten());
    assert!(load[&NodeId(0)] + load[&NodeId(4)] > 1010);
    assert!(fullest(&homes, &sites) <= 1.03);
}

#[test]
fn a_node_that_returns_gets_most_of_its_own_groups_back() {
    let sites = fleet(9, 9);
    let homes = found(512, &sites);
    let own = (0..512).filter(|&group| homes[group].contains(&NodeId(0)));
    let claims: Vec<_> = own.map(|group| (GroupId(group.exact::<u32>()), NodeId(0))).collect();
    let mut after = replace(&homes, &sites[1..]);
    place(&mut after, &sites, &claims).unwrap();
    assert!(arrivals(&homes, &after).count() < claims.len() / 10);
}

#[test]
fn two_domains_are_too_few() {
    assert_eq!(place(&mut [Members::new()], &fleet(9, 2), &[]), Err(TooFewDomains(2)));
}
