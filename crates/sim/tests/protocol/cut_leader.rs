//! The lead goes to a monitor that hears the nodes.

use ballast_map::{CHUNK_SIZE, NodeId};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Cut, Route, Spec, gateway, seconds};

/// Cuts the leader off from these nodes, and says whether it is still the leader 10 s later.
/// By then the cluster must serve, and the lead must have come to rest.
fn stays(spec: Spec, cut_off: &[u32], cut: Cut) -> bool {
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    cluster.run_for(seconds(12));
    let first = cluster.leader().expect("there is one");
    for &node in cut_off {
        cluster.cut(Route::between(first, NodeId(node)), cut);
        cluster.cut(Route::between(NodeId(node), first), cut);
    }
    cluster.run_for(seconds(10));
    let second = cluster.leader();
    for chunk in 0..64 {
        cluster.perform(guest, Intent::Write, chunk * CHUNK_SECTORS..chunk * CHUNK_SECTORS + 8);
    }
    assert!(!cluster.run_until(seconds(20), |it| it.leader() != second), "the lead goes round");
    cluster.history.check();
    second == Some(first)
}

#[test]
fn a_leader_that_is_cut_off_from_most_nodes_hands_over() {
    for cut in [Cut::Drops, Cut::Holds] {
        for nodes in [&[0, 1, 2, 3, 4, 5][..], &[1, 2, 3, 4, 5], &[2, 3, 4, 5]] {
            assert!(!stays(Spec { nodes: 6, ..Spec::default() }, nodes, cut), "{nodes:?}");
        }
    }
}

#[test]
fn so_does_one_that_hears_only_the_largest_rack() {
    assert!(!stays(Spec { nodes: 4, racks: 3, ..Spec::default() }, &[1, 2], Cut::Drops));
}

#[test]
fn one_that_is_cut_off_from_a_few_stays() {
    assert!(stays(Spec { nodes: 6, racks: 3, ..Spec::default() }, &[0, 3], Cut::Drops));
}
