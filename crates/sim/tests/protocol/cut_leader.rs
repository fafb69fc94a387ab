//! The lead goes to a monitor that hears the nodes.

use std::time::Duration;

use ballast_map::{CHUNK_SIZE, Epoch, MonitorId, NodeId};
use ballast_sim::check::{CHUNK_SECTORS, Intent};
use ballast_sim::world::{Cluster, Cut, DiskFault, Route, Spec, gateway, millis, seconds};
use ballast_wire::Message;
use ballast_wire::control::FromNode;

fn part(cluster: &mut Cluster, monitor: MonitorId, node: NodeId, cut: Cut) {
    cluster.cut(Route::between(monitor, node), cut);
    cluster.cut(Route::between(node, monitor), cut);
}

/// Cuts the leader off from these nodes, and says whether it is still the leader 10 s later.
/// By then the cluster must serve, and the lead must have come to rest.
fn stays(spec: Spec, cut_off: &[u32], cut: Cut) -> bool {
    let mut cluster = Cluster::serving(spec);
    cluster.create_volume("disk", 64 * CHUNK_SIZE, false);
    let guest = cluster.open(gateway(0), "disk");
    cluster.run_for(seconds(12));
    let first = cluster.leader().expect("there is one");
    for &node in cut_off {
        part(&mut cluster, first, NodeId(node), cut);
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

/// How often the lead changes hands over this time.
fn changes_of_leader(cluster: &mut Cluster, duration: Duration) -> usize {
    let mut leaders = Vec::from_iter(cluster.leader());
    let _ = cluster.run_until(duration, |it| {
        leaders.extend(it.leader().filter(|id| leaders.last() != Some(id)));
        false
    });
    leaders.len() - 1
}

/// The next leader has yet to hear the nodes, and must not pass the lead on for that.
#[test]
fn the_lead_moves_once() {
    for seed in 0..20 {
        let mut cluster = Cluster::serving(Spec { seed, ..Spec::default() });
        let first = cluster.leader().expect("there is one");
        (0..6).for_each(|node| part(&mut cluster, first, NodeId(node), Cut::Drops));
        assert_eq!(changes_of_leader(&mut cluster, seconds(20)), 1, "seed {seed}");
    }
}

/// It would rather not lead, and offers the lead to the others again once a minute.
#[test]
fn a_slow_monitor_that_alone_hears_the_nodes_keeps_the_lead() {
    let mut cluster = Cluster::serving(Spec::default());
    let slow = cluster.leader().expect("there is one");
    for other in cluster.monitors().filter(|id| *id != slow).collect::<Vec<_>>() {
        (0..6).for_each(|node| part(&mut cluster, other, NodeId(node), Cut::Drops));
    }
    cluster.afflict_monitor(slow, Some(DiskFault::Slow(millis(200))));
    let led = (0..120).filter(|_| {
        cluster.run_for(seconds(1));
        cluster.leader() == Some(slow)
    });
    let led = led.count();
    assert!(led >= 90, "it led for {led} s of 120");
}

/// For 8 s every node asks to open its disk from a new address, as its daemon does, and then falls silent
/// to open it. The leader lets it only after 5 s. Returns how often the lead changed hands.
fn while_moved_nodes_ask(is_first_leader_asked: bool) -> usize {
    let mut cluster = Cluster::serving(Spec::default());
    let (nodes, first) = (Vec::from_iter(cluster.nodes()), cluster.leader());
    let asked = cluster.monitors().filter(|id| is_first_leader_asked || Some(*id) != first);
    let asked = Vec::from_iter(asked);
    nodes.iter().for_each(|node| cluster.power_off(*node));
    let (seen, address) = (Epoch(0), ([127, 9, 9, 9], 9).into());
    let question = FromNode::AskToOpen { nonce: 1, seen, address, lineage: None };
    let mut changes = 0;
    for _ in 0..32 {
        for (node, monitor) in nodes.iter().flat_map(|node| asked.iter().map(move |it| (node, it)))
        {
            cluster.inject(*node, *monitor, Message::FromNode(question.clone()));
        }
        changes += changes_of_leader(&mut cluster, millis(250));
    }
    changes + changes_of_leader(&mut cluster, seconds(10))
}

#[test]
fn nodes_that_wait_to_open_their_disks_move_the_lead_only_if_it_cannot_hear_them() {
    assert_eq!(while_moved_nodes_ask(true), 0);
    // The next leader may pass the lead on before their next question has reached it.
    assert!((1..=2).contains(&while_moved_nodes_ask(false)));
}
