//! What operators are told, and may do, when all the members of a group are down.

use ballast_map::NodeId;
use ballast_monitor::admin::{Error, NodeCondition, NodeOrder, Order, Request};
use ballast_sim::world::{Cluster, Spec, name_of, seconds};

use crate::script::{Script, block};

fn remove(cluster: &mut Cluster, node: NodeId) -> Result<(), Error> {
    let order = Order::Node { name: name_of(node), order: NodeOrder::Remove };
    cluster.ask(Request::Order(order)).map(drop)
}

fn lose_every_member() -> (Script, [NodeId; 3]) {
    let mut s = Script::exclusive();
    s.write(block(0, 0));
    s.add_node();
    s.run_for(seconds(5));
    let members = s.group().acting.clone().into_inner().expect("three");
    members.into_iter().for_each(|node| s.kill(node));
    s.run_for(seconds(10));
    (s, members)
}

#[test]
fn the_last_holders_of_a_group_cannot_be_removed() {
    let (mut s, members) = lose_every_member();
    members.into_iter().for_each(|node| s.order_node(node, NodeOrder::DeclareLost));
    for node in s.group().acting.clone() {
        let refusal = remove(&mut s, node).expect_err("it holds the last copy");
        assert!(refusal.to_string().contains("node salvage"), "{refusal}");
    }
    members.into_iter().for_each(|node| s.start(node));
    s.read(block(0, 0));
    s.end();
}

#[test]
fn status_counts_a_group_with_no_live_copy_and_names_its_holders() {
    let (mut s, _) = lose_every_member();
    let status = s.status().expect("a quorum");
    assert!(status.groups.no_copy > 0);
    for node in &s.group().acting {
        assert!(status.disks_to_keep.contains(&name_of(*node)));
    }
}

#[test]
fn no_node_is_shown_as_up_by_monitors_that_have_heard_none() {
    let mut cluster = Cluster::serving(Spec::default());
    cluster.peers().collect::<Vec<_>>().into_iter().for_each(|peer| cluster.kill(peer));
    cluster.monitors().collect::<Vec<_>>().into_iter().for_each(|id| cluster.start(id));
    assert!(cluster.run_until(seconds(10), |it| it.leader().is_some()));
    for _ in 0..20 {
        let status = cluster.status().expect("a quorum");
        assert!(status.nodes.iter().all(|node| node.state == NodeCondition::Down));
        cluster.run_for(seconds(1));
    }
}
